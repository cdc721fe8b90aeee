// Stop and continue.
//
// A process that is to stop is held at once, but counts as stopped only when we know whether its group is
// orphaned: a terminal stop is discarded if so, and any stop is owed a hang-up if not. A kill that sends
// SIGSTOP waits for that, so a parent that stops its child and then exits has done so in that order.
// One that sends SIGCONT waits until the parent knows, so that no wait can report the stop afterwards.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/kernel.h"
#include "vproc/process/debts.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/parents.h"

namespace vproc {

class Stops {
 public:
  Stops(const KernelHooks& hooks, Scheduler& scheduler, GroupRoles& group_roles, const Residents& residents,
        InFlight& in_flight, Debts& debts, OrphanedGroups& orphaned_groups, Parents& parents);

  // With SIGSTOP, or with a terminal stop, which stays in its queue meanwhile. `as_anchor`: see SignalInfo.
  // A parent hears nothing of a `suspension` of the whole job, or it would see it when it was continued
  // first.
  void begin(Resident& process, int signal, bool as_anchor = false, bool suspension = false);
  void resume(Resident& process);
  void on_sigkill(Resident& process);                     // Takes back what its parent has not collected.
  void on_leaving(const Resident& process, Scope scope);  // Its group or session.

  // A change is under way until a stop has been decided, or the parent has heard that one is over.
  static bool is_awaited(int signal) { return signal == SIGSTOP || signal == SIGCONT; }
  void once_changed(Pid pid, std::function<void()> done);  // `done` may run at once.
  std::size_t size() const { return changes_.size(); }

 private:
  struct Change {
    std::uint64_t question = 0;  // The one whose answer counts, if a stop is being decided.
    bool unconditional = false;
    bool is_suspension = false;
    bool sent_while_anchored = false;
    InFlight::Token token, resumption;  // The second only while there are reports.
    unsigned reports = 0;               // Unacknowledged, that it has been continued.
    std::vector<std::function<void()>> waiters;
  };

  Change& change_of(Pid pid);  // Begins one if there is none.
  void ask(Resident& process);
  void decide(Pid pid, Pgid group, std::uint64_t question, bool orphaned);
  void report_stop(Resident& process);
  void report_end_of_stop(Resident& process);
  void report_after_debt(Pid pid);
  void drop_question(Pid pid);
  void end_if_done(Pid pid);

  const KernelHooks& hooks_;
  Scheduler& scheduler_;
  GroupRoles& group_roles_;
  const Residents& residents_;
  InFlight& in_flight_;
  Debts& debts_;
  OrphanedGroups& orphaned_groups_;
  Parents& parents_;
  absl::btree_map<Pid, Change> changes_;
  std::uint64_t last_question_ = 0;
};

}  // namespace vproc
