// All the checkers, over one World.
#pragma once

#include "sim/model/adoptions.h"
#include "sim/model/groups.h"
#include "sim/model/jobs.h"
#include "sim/model/kills.h"
#include "sim/model/listings.h"
#include "sim/model/lives.h"
#include "sim/model/moves.h"
#include "sim/model/orphanings.h"

namespace vproc::sim {

struct Model {
  explicit Model(Cluster& cluster) : world(cluster) {}

  void end_kill(KillCall& call, const Result<>& answer) {
    kills.end(call, answer);
    if (call.request.info.signal == SIGSTOP && !call.receivers.empty())
      orphanings.note_debts((*call.receivers.begin())->job);
  }

  World world;
  Lives lives{world};
  Kills kills{world, lives};
  Moves moves{world};
  Groups groups{world};
  Orphanings orphanings{world};
  Jobs jobs{world};
  Adoptions adoptions{world};
};

}  // namespace vproc::sim
