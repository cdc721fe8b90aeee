// Makes new processes: a job's leader, and the child of a fork.
#pragma once

#include <absl/container/btree_set.h>
#include "link/roster.h"
#include "vproc/calls/pid_supply.h"
#include "vproc/kernel.h"
#include "vproc/moves/newborns.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/users.h"
#include "vproc/relatives/groups.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class Forks {
 public:
  Forks(const Roster& roster, const KernelHooks& hooks, Tracker& tracker, Users& users,
        const Presences& presences, Residents& residents, ChildTables& child_tables, Groups& groups,
        Newborns& newborns, PidSupply& pid_supply);

  Result<Vproc*> start_job(Job job, std::unique_ptr<Pproc> leader);
  Result<Vproc*> fork(Resident& caller, std::unique_ptr<Pproc> pproc, const ForkOptions& options);

  void on_recovered();

 private:
  using Entry = ChildTable::Entry;
  void check_is_free(Pid pid) const;
  Result<Pgid> group_for(Resident& parent, Pid child, const ForkOptions& options) const;

  const Roster& roster_;
  const KernelHooks& hooks_;
  Tracker& tracker_;
  Users& users_;
  const Presences& presences_;
  Residents& residents_;
  ChildTables& child_tables_;
  Groups& groups_;
  Newborns& newborns_;
  PidSupply& pid_supply_;
  std::uint64_t last_birth_ = 0;        // See Kernel::birth_order_of.
  absl::btree_set<Pid> awaiting_pids_;  // They tried to fork before this node had its records back.
};

}  // namespace vproc
