// The order in which the moves of one process begin, when they are asked for faster than they finish.
//
// A request that must wait is sent back, and its asker tries again. It keeps its place in a line that follows
// the process. The line holds no request, so to lose it costs only the order.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "vproc/routing/courier.h"

namespace vproc {

class MoveQueue {
 public:
  MoveQueue(Post& post, const Roster& roster, Timers& timers);

  bool is_next(Pid process, ReturnAddress request) const;
  // A process can do nothing until the move that it asked for itself is over, so an urgent request waits only
  // for the first in line and for other urgent ones.
  void join(Pid process, ReturnAddress request, bool is_urgent);
  void leave(Pid process, ReturnAddress request);
  void hand_over(Pid process, Incarnation to);

 private:
  struct Place {
    ReturnAddress request;
    bool is_urgent = false;
  };
  struct Line {
    std::vector<Place> places;  // Never empty.
    Instant first_heard_at;     // When the first in line last asked, or became the first.
  };
  struct HandOver;

  void drop_absent();

  Post& post_;
  const Roster& roster_;
  Timers& timers_;
  absl::btree_map<Pid, Line> lines_;
  Timer watch_;
};

}  // namespace vproc
