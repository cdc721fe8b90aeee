// A process's calls that other nodes must answer.
//
// A call stays on the node where it began, and its result follows the caller, so a process that is waiting
// in one can still move. If that node dies, the caller's node makes the call again under the same ID.
#pragma once

#include "link/roster.h"
#include "vproc/calls/kills.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/debts.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/relatives/groups.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/requests.h"
#include "vproc/routing/resolver.h"

namespace vproc {

class Calls {
 public:
  Calls(const Roster& roster, Scheduler& scheduler, const Residents& residents,
        const ChildTables& child_tables, Debts& debts, Courier& courier, Resolver& resolver,
        OrphanedGroups& orphaned_groups, Parents& parents, Groups& groups, Kills& kills);

  void start(Resident& caller, const Call& call);
  // Begins a call that the caller's node sees to by itself. The result ends it, wherever the caller then is.
  Finisher finisher(Resident& caller);
  void finish(Resident& caller, const Vproc::CallResult& result);
  void on_return(Resident& caller, const request::CallReturns& returned);
  void on_child_ended(Resident& parent, Pid child);
  void restart_if_lost(Resident& caller);

  void migrate(Pid process, const request::Move& move, std::function<void(MoveResult)> done,
               Bearing bearing = Bearing::of_sender());
  void inspect(Pid process, std::function<void(Result<ProcessRow>)> done);

  void on_view(const ViewChange& change);

 private:
  Finisher finisher_for(const Pvproc& pv, std::uint64_t call);
  void resolve_and_run(Resident& caller);
  void resolve_now(Resident& caller);
  void run(Resident& caller);
  void set_group_if_ended(Resident& parent);
  SignalInfo as_sent(const Resident& sender, Scope target, SignalInfo info) const;
  void signal_each(const Resident& caller, RequestId id, const Call::SignalEach& kill, const Finisher& done);

  const Roster& roster_;
  Scheduler& scheduler_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  Debts& debts_;
  Courier& courier_;
  Resolver& resolver_;
  OrphanedGroups& orphaned_groups_;
  Parents& parents_;
  Groups& groups_;
  Kills& kills_;
};

}  // namespace vproc
