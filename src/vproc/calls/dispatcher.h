// Hands a request that has reached this node to the part that serves it.
#pragma once

#include "link/roster.h"
#include "vproc/calls/calls.h"
#include "vproc/calls/kills.h"
#include "vproc/kernel.h"
#include "vproc/moves/moves.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/residents.h"
#include "vproc/process/rows.h"
#include "vproc/relatives/children.h"
#include "vproc/relatives/groups.h"
#include "vproc/reports/exits.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/requests.h"
#include "vproc/signals/stops.h"
#include "vproc/waves/row_gate.h"

namespace vproc {

class Dispatcher {
 public:
  Dispatcher(const Roster& roster, const KernelHooks& hooks, const Residents& residents,
             const ChildTables& child_tables, const Rows& rows, Courier& courier,
             OrphanedGroups& orphaned_groups, Parents& parents, const Orphans& orphans, Exits& exits,
             Stops& stops, RowGate& row_gate, Children& children, Groups& groups, Moves& moves, Kills& kills,
             Calls& calls, JobNotices& job_notices);

  // If neither the process nor its zombie is here, the request is sent back with a hint.
  void dispatch(Pid target, const request::Any& request, ReturnAddress back);

 private:
  void serve(Resident& target, const request::Any& request, ReturnAddress back);
  void inspect(const Resident& target, ReturnAddress back);
  void reparent(Resident& child, const request::Reparent& news, ReturnAddress back);
  void confirm_parent(Pid pid, ReturnAddress back);
  void add_subreaper(Resident& descendant, const request::NewSubreaper& news, ReturnAddress back);
  void inherit(Resident& parent, const Bequest& bequest);

  const Roster& roster_;
  const KernelHooks& hooks_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  const Rows& rows_;
  Courier& courier_;
  OrphanedGroups& orphaned_groups_;
  Parents& parents_;
  const Orphans& orphans_;
  Exits& exits_;
  Stops& stops_;
  RowGate& row_gate_;
  Children& children_;
  Groups& groups_;
  Moves& moves_;
  Kills& kills_;
  Calls& calls_;
  JobNotices& job_notices_;
};

}  // namespace vproc
