// Finds processes and groups without their tracker, by asking every node. It can only say "found".
#pragma once

#include <absl/container/btree_set.h>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/ration.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/presences.h"
#include "vproc/process/residents.h"
#include "vproc/routing/broadcasts.h"
#include "vproc/tracking/tracker.h"
#include "vproc/types.h"

namespace vproc {

class Seeker {
 public:
  using Broadcast = std::uint64_t;  // Counts this node's.

  Seeker(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
         const Tracker& tracker, const Presences& presences, const Residents& residents,
         const ChildTables& child_tables, Broadcasts& broadcasts);

  // Seeks made close together share one broadcast. The more often a caller has asked `before`, the fewer of
  // its calls are heeded, and none are if many broadcasts have lately been in vain.
  void seek(Scope scope, unsigned before);
  Broadcast last_broadcast() const { return last_broadcast_; }

  Event<const std::vector<Scope>&, NodeId, Broadcast> found;  // That node has those, says this broadcast.

 private:
  struct Seek;
  struct Found;
  std::size_t price() const;
  void broadcast();
  void on(const Seek& seek);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const KernelOptions& options_;
  const Tracker& tracker_;
  const Presences& presences_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  Broadcasts& broadcasts_;
  absl::btree_set<Scope> wanted_;
  Broadcast last_broadcast_ = 0, last_fruitful_ = 0;
  Ration ration_;
  Timer timer_;
  Instant quiet_until_;
};

}  // namespace vproc
