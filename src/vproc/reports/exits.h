// The end of a process.
//
// Invariant: we hold a child's status until its parent acknowledges that it holds a copy. Releasing it on
// sending would lose the status whenever the report reaches a node that the parent has just left.
// No parent hears of an exit before its children are init's or a subreaper's, and any group that it orphans
// has been hung up. Init is PID 1 on every node: an orphan is reaped where it ends.
#pragma once

#include <absl/container/btree_map.h>

#include "base/event.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/debts.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/orphans.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/requests.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class Exits {
 public:
  Exits(const Roster& roster, const KernelHooks& hooks, Claims& claims, const Presences& presences,
        Scheduler& scheduler, const ParentLinks& parent_links, GroupRoles& group_roles, Residents& residents,
        InFlight& in_flight, Debts& debts, JobNotices& job_notices, KeptJobs& kept_jobs, Courier& courier,
        OrphanedGroups& orphaned_groups, Parents& parents, Orphans& orphans);

  // Only marks it, so it is safe while the members of a group are being visited.
  void begin(Resident& process, Status status);
  // Once its pproc has finished, takes it off this node and reports. It may be destroyed by this call.
  void finish(Resident& process);
  // Its report waits no longer for what it left to reach its parent.
  void hurry(Resident& process);
  void on_sigkill(Resident& process);

  bool awaits_debt(Resident& process);  // Whether its exit must. If so, it will be woken.

  // Sends the reports that are ready, siblings together.
  void send_reports();

  bool is_reporting(Pid pid) const;
  std::size_t size() const { return reporting_.size(); }

  Event<Resident&, Stage> died;  // It has a cause of death now. It was in that stage before.

 private:
  struct Bequeathing {
    KernelHooks::Confirm closes;
    bool may_go = false;
    bool is_settled = false;  // What it left has been brought, or named.
  };

  bool awaits_receipt(Resident& process);
  void resume(Resident& process);
  void conclude(Resident& process, const KernelHooks::Confirm& closes);
  bool can_leave_debt(Resident& process) const;
  void leave_debt(Resident& process);
  void announce(const Resident& process);
  void leave(Resident& process, const KernelHooks::Confirm& closes);
  struct Unsent {
    Pid parent;
    NodeId parent_node;
    InFlight::Token token;
    request::Report report;
    Resident* process;  // In `reporting_`.
  };

  using Tokens = absl::InlinedVector<InFlight::Token, 8>;

  void deposit(Unsent unsent, ViewNumber parent_seen_in);
  void send(std::span<Unsent> siblings);
  void on_acknowledged(const Tokens& tokens, NodeId parent_node);

  const Roster& roster_;
  const KernelHooks& hooks_;
  Claims& claims_;
  const Presences& presences_;
  Scheduler& scheduler_;
  const ParentLinks& parent_links_;
  GroupRoles& group_roles_;
  Residents& residents_;
  InFlight& in_flight_;
  Debts& debts_;
  JobNotices& job_notices_;
  KeptJobs& kept_jobs_;
  Courier& courier_;
  OrphanedGroups& orphaned_groups_;
  Parents& parents_;
  Orphans& orphans_;
  absl::btree_map<Pid, Bequeathing> bequeathing_;
  absl::btree_map<std::uint64_t, std::unique_ptr<Resident>> reporting_;  // By their order in InFlight.
  std::vector<Unsent> unsent_;
};

}  // namespace vproc
