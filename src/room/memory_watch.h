// Holds real programs to the memory that they were granted, by watching what they use.
//
// A need whose programs together outgrow it loses the largest. When a node that holds needs is short, the
// largest program that asked for nothing is moved away, or ended if it cannot be. Resident sizes count shared
// pages many times over, so they only raise the suspicion: nobody is ended before all have been weighed. For
// the same reason a need of several programs is weighed now and then for its peak.
//
// The machine itself may run short, because of programs that are not ours. The matcher then grants nothing
// here, and the balancer moves programs away.
#pragma once

#include <deque>

#include "room/room.h"

namespace vproc::room {

class MemoryWatch {
 public:
  // Adds itself to KernelHooks::metered.
  MemoryWatch(Roster& roster, Timers& timers, Kernel& kernel, Room& room);

  // The machine's memory, in bytes. It needs no turn, and says whether `act_on_machine` has anything to do in
  // one.
  bool note_machine(std::uint64_t total, std::uint64_t available);
  void act_on_machine();
  bool is_machine_short() const { return is_short_; }
  bool has_anything_at_stake() const { return is_short_ || total_ != 0; }
  // How much more this node's programs may use before it is short. Below 0 if it is.
  std::int64_t spare() const;

 private:
  // A need's programs, or with no ID those that asked for nothing.
  using Group = std::optional<HoldId>;
  struct Inquiry {
    enum class Stage : std::uint8_t { suspecting, weighing, removing } stage = Stage::suspecting;
    Instant deadline;  // To wait for, in the first two stages.
    Pid victim;
  };

  struct Weighing {
    std::uint64_t resident = 0;
    Instant at;
  };

  void on_metered(const Vproc& process, std::int64_t more_memory);
  void tell_matcher();
  void review();
  bool advance(Group group, Inquiry& inquiry);  // False once it is over.
  bool is_peak_in_question(HoldId need, const std::vector<Vproc*>& programs) const;
  bool judge(Group group, Inquiry& inquiry);
  std::vector<Vproc*> programs_in(Group group) const;
  std::uint64_t resident_bytes(const std::vector<Vproc*>& programs) const;
  std::uint64_t limit_of(Group group) const;
  bool is_too_much(Group group, std::uint64_t sum, std::uint64_t largest) const;
  void evict(Pid program, std::uint64_t bytes);
  NodeId roomiest(const Occupancy& occupancy, std::uint64_t bytes) const;
  void end(Pid program, const std::string& reason);

  Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  Room& room_;
  std::map<Pid, std::uint64_t> resident_;  // Of every real program here.
  std::uint64_t total_ = 0;
  std::int64_t machine_spare_ = INT64_MAX;
  bool is_short_ = false, is_nearly_out_ = false;  // The machine.
  bool has_told_shortage_ = false;
  std::map<Group, Inquiry> inquiries_;
  std::map<HoldId, Weighing> last_weighings_;
  std::deque<Pid> evicted_;  // Lately. One that comes back and must go again has found no room anywhere.
  Timer timer_;
};

}  // namespace vproc::room
