// Keeps a parent's node connected to its children's, on a farm that uses the grid. Their exits then need no
// corner. Nor does the status of a job whose first process is such a parent.
//
// Handshakes would slow a launch, so they wait until the parent has stopped placing children.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/residents.h"

namespace vproc {

class FamilyLinks {
 public:
  FamilyLinks(const Roster& roster, Timers& timers, Post& post, const Residents& residents);

  void on_child_placed(Pid parent);
  void on_moved(Pid parent);  // It has, or one of its children.

 private:
  struct KeepInTouch;
  struct Review {
    Instant due = Instant::max();
    bool is_routine = false;  // Nothing has changed since the last.
  };

  NodeSet nodes_for(const Resident& parent) const;
  void review_families();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  const Residents& residents_;
  absl::btree_map<Pid, Review> reviews_;  // By parent.
  Timer review_timer_;
};

}  // namespace vproc
