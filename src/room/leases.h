// Ends running needs before their time: at a timeout, for an eviction, or so that a retry finds nothing left
// of the attempt before it. All that it knows of a need is in the Lease of each tenant, and so moves with it.
//
// Invariant: a lease has its fate before any of its processes is signalled, and the holder's exit is not
// reported until the last of them has gone. So no such attempt is a success, or runs beside the next.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "room/holds.h"
#include "vproc/kernel.h"

namespace vproc::room {

// That of the outermost need around the tenant that has been told to end.
std::optional<Status> fate_of(const Vproc& tenant);

class Leases {
 public:
  Leases(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, const Holds& holds);

  std::function<bool(JobId job)> waits_for_files = [](JobId) { return false; };  // As in RoomHooks.

  static Lease draw_up(Pid holder, const Terms& terms, bool is_attempt);

  struct Ending {
    Status fate;
    std::uint8_t signal = 0;  // For each of its processes, unless they have had one.
    Duration grace{};         // Until they are killed.
  };
  // With Status::evicted(), a `need` that stays behind queues another attempt in the old place, at no cost.
  void end(HoldId id, Pid holder, const Ending& ending);

  // A tenant has come under its leases here, by a beginning, a fork or a move.
  void on_entered(const Tenancy& tenancy);
  void on_left(HoldId id);
  void on_moving(HoldId id);
  // These two are as in RoomKeeper.
  Status on_dying(Vproc& tenant, Status status);
  bool awaits_remains(Vproc& tenant, Status status, std::function<void()> then);

  std::size_t size() const { return timed_.size() + exits_.size() + askers_.size(); }

 private:
  struct End;
  struct Ended;
  struct Exit {
    HoldId hold;
    std::set<Incarnation> unanswered;  // Nodes that may have some of its processes, since it was moving.
    std::function<void()> then;        // Null once it may be reported.
  };

  std::vector<Vproc*> tenants_under(HoldId id, Pid holder) const;
  void end_here(HoldId id, Pid holder, const Ending& ending);
  void on(Incarnation from, const End& order);
  void tick();
  bool pass_time(HoldId id, Duration span);  // False if nothing in the hold is timed any more.
  void abandon_descendants(HoldId id, const Vproc& killed);
  void expire(HoldId id, const Lease& lease);
  bool is_clear(Pid holder, Exit& exit) const;
  void watch(HoldId id);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  const Holds& holds_;
  std::map<HoldId, Instant> timed_;     // Each with the moment up to which its time has been counted.
  std::map<HoldId, Duration> excused_;  // Of those: time that a file server's stalls have taken.
  std::map<Pid, Exit> exits_;           // By holder.
  std::map<std::pair<HoldId, Pid>, std::set<Incarnation>> askers_;  // They await an Ended.
  Timer timer_;
};

}  // namespace vproc::room
