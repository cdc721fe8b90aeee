// This node's part of each group, session and job, and its place in their node sets.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <span>
#include <vector>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "vproc/process/presence.h"
#include "vproc/process/users.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class Presences {
 public:
  // An unused presence is kept a while: most are needed again, and leaving is then off everyone's path.
  static constexpr Duration linger = 250ms;

  Presences(Timers& timers, Post& post, Claims& claims, Users& users);

  Presence* find(Scope scope) const;
  // By an ID that may lack its birth, and only if there are members here.
  Presence* find_populated(Scope scope) const;
  Presence& acquire(Scope scope, const std::shared_ptr<const Job>& job, Sid session = {});
  static Presence& retain(Presence& presence);
  void release(Presence& presence);
  void close(JobId job);

  // The origins of those that their tracker may not know of yet, so that a wave could miss this node.
  NodeSet unconfirmed_origins(std::span<Presence* const> presences) const;
  void add_unconfirmed_origins(std::span<Presence* const> presences, NodeSet& origins) const;
  const auto& all() const { return presences_; }

  Event<Presence&> created;            // It has no members yet.
  Event<const Presence&, bool&> idle;  // It will go, unless the listener sets the flag.
  Event<const Presence&> leaving;      // It is about to be destroyed, and this node to leave its node set.

 private:
  void leave_idle();

  Timers& timers_;
  Post& post_;
  Claims& claims_;
  Users& users_;
  absl::btree_map<Scope, std::unique_ptr<Presence>> presences_;
  std::vector<Scope> idle_;  // May name presences that are in use again, or gone.
  Timer timer_;
};

}  // namespace vproc
