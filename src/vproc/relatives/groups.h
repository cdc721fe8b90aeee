// setpgid and setsid.
//
// A process enters a group only once this node is in the group's node set, so that it misses no wave, and
// keeps its old group until its parent knows of the new one. It does not move in between.
#pragma once

#include "base/timers.h"
#include "link/roster.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/presences.h"
#include "vproc/process/residents.h"
#include "vproc/relatives/children.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/signals/stops.h"
#include "vproc/tracking/claims.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/wave_sender.h"

namespace vproc {

class Groups {
 public:
  Groups(const Roster& roster, Timers& timers, Claims& claims, Presences& presences, GroupRoles& group_roles,
         Residents& residents, ChildTables& child_tables, InFlight& in_flight, Courier& courier,
         OrphanedGroups& orphaned_groups, Parents& parents, Stops& stops, ActiveWaves& active_waves,
         WaveSender& wave_sender, Children& children);

  void setpgid(Resident& process, std::uint32_t pgid, Finisher done);
  void setsid(Resident& process, Finisher done);
  void inspect(Pgid group, Finisher done);
  void on_forked_into_group(Resident& child);
  void on_request(Resident& child, const request::SetGroup& request, ReturnAddress back);
  // The parent's node does it all, since the zombie is only an entry in its table.
  void set_zombies_group(Resident& parent, Pid zombie, std::uint32_t pgid, std::uint64_t call, Finisher done);

  std::size_t size() const { return waiting_.size() + awaiting_empty_.size(); }

 private:
  // One call under way. The process may die at any step, so each step looks it up again.
  struct Change {
    Pid pid;
    Finisher done;
    Presence* group = nullptr;
    Presence* session = nullptr;
    std::uint64_t parents_call = 0;  // If it is its parent that asks.
    Pid parent;
    std::optional<Pid> zombie;  // If it is not the process that changes, but this child of it.
  };
  using Step = std::function<void(Resident&, Change&)>;

  void wait_turn(const Resident& process, std::function<void(Resident&)> call);
  void proceed(Change change, const Step& step);
  void once_confirmed(Change change, Step step);
  void await_empty_group(const Change& change);
  void found_session(Resident& leader, Change& change);
  void join(Resident& process, Change change, std::uint32_t pgid);
  void join_distant(Change change, std::uint32_t pgid);
  void catch_up_and_enter(Change change, bool must_exist);
  void regroup_zombie(const Resident& parent, const Change& change);
  void enter(Resident& process, Change& change);
  void transfer(Resident& process, Resident::Circle circle, Presence& to);
  void end(const Change& change, std::optional<Error> error);

  const Roster& roster_;
  Claims& claims_;
  Presences& presences_;
  GroupRoles& group_roles_;
  Residents& residents_;
  ChildTables& child_tables_;
  InFlight& in_flight_;
  Courier& courier_;
  OrphanedGroups& orphaned_groups_;
  Parents& parents_;
  Stops& stops_;
  ActiveWaves& active_waves_;
  WaveSender& wave_sender_;
  Children& children_;
  // A process's own call, behind its parent's.
  absl::btree_map<Pid, std::function<void(Resident&)>> waiting_;
  std::vector<Change> awaiting_empty_;

  Timer retry_;
};

}  // namespace vproc
