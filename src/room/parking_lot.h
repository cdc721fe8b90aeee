// The parked needs on this node. The *holder* of each, which is its command's first process, waits in the
// queue beside its parent, and fetches the need's other processes to wherever it is. Once it has room they
// are all made ready, and only then does any of them run.
//
// Invariant: a parked process runs only when all of its need go on together, in room that is granted to it.
// So if one is lost the others just end, and the next attempt need not wait for them. Signals stay in their
// queues until then, fatal ones too, unless that could make no difference.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "room/queue.h"

namespace vproc::room {

// Whether the process belongs to a need that has given up its room, and has not gone on.
inline bool is_in_lot(const Vproc& process) {
  const Parked* parked = Kernel::parked_as(process);
  return parked != nullptr && parked->tenancy;
}

class ParkingLot {
 public:
  struct Ticket {
    Demand demand;  // It avoids the machines where the need could not go on.
    Seniority seniority;
    std::vector<Pid> company;  // All its processes.
  };
  struct Hooks {
    std::function<void(Vproc& holder)> follow_parent;
    std::function<void(const Vproc& holder)> ask_if_may_go_on;  // See `on_answer`.
    // The process has its own tenancy, and is about to lose it, or has just got it back.
    std::function<void(Vproc&tenant)> leaving, back;
  };

  ParkingLot(const Roster& roster, Timers& timers, Kernel& kernel, Holds& holds, Queue& queue, Hooks hooks);

  // Takes a hold's tenants, whose pprocs have all been parked, and frees their room.
  void admit(const std::vector<Pid>& tenants, const Ticket& ticket);
  // From the holder's parent, which compares the need's inputs.
  void on_answer(Pid holder, bool may_go_on);
  // Ends its need as evicted, or by a fatal signal that the holder has had.
  void give_up(Vproc& process);
  // These two are as in RoomKeeper.
  void on_woken(Vproc& process);
  void on_left(Vproc& process, std::optional<Status> status);

  std::size_t size() const { return stays_.size() + followers_.size(); }

 private:
  struct Stay {
    enum class Step : std::uint8_t { gathering, asking, unparking } step = Step::gathering;
    Place place;
    std::set<Pid> sent_for, refused;  // The latter are sent for again at the next review.
    int refusals = 0;                 // Since it has had room.
    bool is_due_to_repeat = true;     // Its move to its parent, or its question.
  };

  SignalMask fatal_signals_of(const Vproc& member) const;  // Among those that are pending.
  bool has_handler_due(const Vproc& member) const;
  bool is_doomed(const Vproc& holder, const Ticket& ticket) const;
  void start_afresh(Vproc& holder, std::string_view why);
  void attend(Pid holder);
  void step(Vproc& holder, Stay& stay);
  void wait_for_room(Vproc& holder, Stay& stay, const Ticket& ticket);
  bool gather(Pid holder, Stay& stay, const Ticket& ticket);
  void on_fetched(Pid holder, Pid follower, const MoveResult& result);
  void unpark(Vproc& holder, const Ticket& ticket);
  void go_on(Vproc& holder, const Ticket& ticket);
  void give_back(Vproc& holder);
  void pass_over_this_machine(Vproc& holder, const std::string& why);
  void leave_room(Vproc& process);
  void review();
  void check_on_holder(Pid follower, Pid holder);

  const Roster& roster_;
  Kernel& kernel_;
  Holds& holds_;
  Queue& queue_;
  Hooks hooks_;
  std::map<Pid, Stay> stays_;      // By holder.
  std::map<Pid, bool> followers_;  // The others, and whether each is asking after its holder.
  std::set<Pid> due_;
  Timer step_timer_, review_timer_;
};

}  // namespace vproc::room
