// Ends what a drain cannot move, so that the node is empty by a given time. Each step is taken as late as is
// safe, since meanwhile a frame may finish, or room may come free for it.
#pragma once

#include <optional>
#include <set>

#include "balance/drain.h"
#include "room/room.h"

namespace vproc::balance {

class Deadline {
 public:
  Deadline(const Roster& roster, Timers& timers, Kernel& kernel, room::Room& room, const Drain& drain);

  // An earlier deadline stands, so that an order may be repeated.
  void set(Duration left);
  // The same, for a node that is about to stop. What is under no need and outlives SIGTERM then dies with the
  // node, so that `vp run --retry` covers it.
  void set_for_stop(Duration left);
  void cancel();
  bool is_set() const { return times_.has_value(); }

 private:
  struct Times {
    Instant end;
    Instant kill, terminate;  // For SIGKILL and SIGTERM.
    Duration lead;            // An eviction is asked for so long before its signal is due.
  };

  void step();
  void press_need(HoldId id, const room::Hold& hold, const Lease& lease);
  void press_process(Vproc& process);

  const Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  room::Room& room_;
  const Drain& drain_;
  std::optional<Times> times_;
  bool is_stopping_ = false;
  std::set<Pid> terminated_;  // Of those that are under no need.
  Timer timer_;
};

}  // namespace vproc::balance
