// Ends what a drain cannot move, so that the node is empty by a given time. Each step is taken as late as is
// safe, since meanwhile a frame may finish, or room may come free for it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "balance/drain.h"
#include "room/room.h"

namespace vproc::balance {

class Deadline {
 public:
  // Takes KernelHooks::leader_dying for itself.
  Deadline(const Roster& roster, Timers& timers, Kernel& kernel, room::Room& room, const Drain& drain);

  // An earlier deadline stands, so that an order may be repeated.
  void set(Duration left);
  // The same, for a node that is about to stop. What is under no need and outlives SIGTERM then dies with the
  // node.
  void set_for_stop(Duration left);
  void cancel();
  bool is_set() const { return times_.has_value(); }
  bool is_at_hand() const { return is_set() && timers_.now() >= times_->kill; }
  bool has_begun_to_end_work() const { return is_set() && timers_.now() >= times_->terminate; }
  bool has_signalled(Pid pid) const { return terminated_.contains(pid); }

 private:
  struct Times {
    Instant end;
    Instant kill, terminate;  // For SIGKILL and SIGTERM.
    Duration lead;            // An eviction is asked for so long before its signal is due.
    Instant park;             // The earliest, which leaves a moment for moves to find room.
  };

  void step();
  void strike(const Job& job);
  void note_loss(Vproc& process) const;
  void announce_end(const room::Hold& hold, const Lease& lease) const;
  Instant time_to_park() const;
  void press_need(HoldId id, const room::Hold& hold, const Lease& lease, Instant park);
  void press_process(Vproc& process);
  bool is_elusive(Vproc& process);

  const Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  room::Room& room_;
  const Drain& drain_;
  std::optional<Times> times_;
  bool is_stopping_ = false;
  std::set<Pid> terminated_;                         // Of those that are under no need.
  std::set<JobId> struck_;                           // Those with attempts that have had SIGTERM here.
  std::optional<std::vector<Pid>> elders_;           // Who was here when SIGTERM came due, in order.
  std::map<JobId, std::set<Pid>> refused_newborns_;  // The first few of the others that could not move.
  Timer timer_;
};

}  // namespace vproc::balance
