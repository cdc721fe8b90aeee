// Where a host's calls enter the core. Each method of Vproc is handed to the part that owns it.
#pragma once

#include "link/roster.h"
#include "vproc/calls/calls.h"
#include "vproc/calls/forks.h"
#include "vproc/kernel.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/resident.h"
#include "vproc/process/scheduler.h"
#include "vproc/relatives/children.h"
#include "vproc/relatives/groups.h"
#include "vproc/relatives/strays.h"
#include "vproc/reports/exits.h"
#include "vproc/reports/parents.h"
#include "vproc/signals/signals.h"

namespace vproc {

class SystemCalls {
 public:
  SystemCalls(const Roster& roster, const KernelHooks& hooks, Scheduler& scheduler,
              const ChildTables& child_tables, JobNotices& job_notices, Parents& parents, Exits& exits,
              Signals& signals, Children& children, Groups& groups, Strays& strays, Forks& forks,
              Calls& calls);

  // Every resident is made here, so that its host's calls lead here.
  std::unique_ptr<Resident> make_resident(const Pvproc& record, std::shared_ptr<const Job> job);

 private:
  class Caller;

  const Roster& roster_;
  const KernelHooks& hooks_;
  Scheduler& scheduler_;
  const ChildTables& child_tables_;
  JobNotices& job_notices_;
  Parents& parents_;
  Exits& exits_;
  Signals& signals_;
  Children& children_;
  Groups& groups_;
  Strays& strays_;
  Forks& forks_;
  Calls& calls_;
};

}  // namespace vproc
