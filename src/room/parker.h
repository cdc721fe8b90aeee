// Parks needs that are running here. All of a need's processes are frozen and written out before any of them
// gives up its memory, so until then any failure leaves the need running.
//
// A move that was cut short may have left a need on two nodes. The holder's node then freezes its own part,
// and asks the other to park the rest. From then on the need cannot run on, unless that node refuses.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "room/leases.h"
#include "room/mover.h"
#include "room/parking_lot.h"

namespace vproc::room {

class Parker {
 public:
  Parker(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases,
         Mover& mover, ParkingLot& lot);

  bool is_parking(HoldId id) const { return efforts_.contains(id); }
  bool has_given_up(HoldId id) const;
  bool is_in_a_move(HoldId id) const;
  // On a node that must be emptied, a need that is not parked is killed.
  bool is_last_resort() const { return roster_.is_draining(roster_.here()); }
  // `seniority` is its place in the queue.
  void park(HoldId id, Pid holder, Seniority seniority);

  // A frozen need keeps its room until its `need --retry` has stamped its outputs, since whoever gets that
  // room may write them.
  std::function<void(const Vproc& holder)> tell_of_freeze;
  void on_freeze_noted(HoldId id);

  void on_woken(HoldId id);
  void on_released(HoldId id) { failures_.erase(id); }

  std::size_t size() const { return efforts_.size() + failures_.size(); }

 private:
  using Tie = std::optional<std::string>;  // Once it has been looked for. Empty if there is none.
  struct Effort {
    Pid holder;
    Seniority seniority;
    std::map<Pid, std::shared_ptr<Tie>> ties;
    std::optional<Incarnation> asker;                 // The holder's node, if that is another.
    std::optional<std::set<Incarnation>> unanswered;  // Once the other nodes have been asked.
    std::vector<Pid> parked_elsewhere;
    bool has_just_told = false;  // Of the freeze, since the last watch.
    int tellings_left = 100;     // None once it has been noted.
  };
  struct ParkRest;
  struct RestParked;

  void on(Incarnation from, const ParkRest& order);
  void on(Incarnation from, const RestParked& answer);
  bool is_to_go_on(HoldId id) const;
  bool is_rest_parked(HoldId id);
  bool is_freeze_noted(Effort& effort);
  void step(HoldId id);
  Pproc::Freeze park_one(Effort& effort, Vproc& tenant);
  void hand_over(HoldId id);
  void fail(HoldId id, const std::string& why, int weight);
  void call_off(HoldId id);

  const Roster& roster_;
  Post& post_;
  Kernel& kernel_;
  const Holds& holds_;
  Leases& leases_;
  Mover& mover_;
  ParkingLot& lot_;
  std::map<HoldId, Effort> efforts_;
  std::map<HoldId, int> failures_;
  std::set<HoldId> due_;
  Timer step_timer_, watch_timer_;
};

}  // namespace vproc::room
