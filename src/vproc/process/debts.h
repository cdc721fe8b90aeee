// Holds back what a process causes until its debt is safe. vproc/backlogs.h defines the words.
//
// Invariant: a debt passes to a child at a fork, and to a parent with a status. Every other way in which the
// core lets one process influence another waits for it.
#pragma once

#include <absl/container/btree_set.h>

#include "vproc/kernel.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"

namespace vproc {

class Debts {
 public:
  // What to do when the client is silent.
  enum class IfStalled : std::uint8_t { wait, pass };

  Debts(const KernelHooks& hooks, Residents& residents);

  bool is_safe(Resident& process) const { return process.debt == 0 || settle(process); }
  bool is_safe(JobId job, Debt debt) const { return may_go_on(job, debt, IfStalled::wait); }
  // If so, the process is woken when it is worth asking again.
  bool holds_up(Resident& process, IfStalled if_stalled) {
    return process.debt != 0 && await(process, if_stalled);
  }
  void add_last_debt(Resident& leaving) const {
    if (hooks_.last_debt) leaving.add_debt(hooks_.last_debt(leaving));
  }
  void add_debt_of_act(Resident& actor) const {
    if (hooks_.debt_of_act) actor.add_debt(hooks_.debt_of_act(actor));
  }
  // For a process that has just been saved. If so, it has a new debt, and must be thawed and saved again
  // later.
  bool holds_up_image(Resident& saved) const;
  // Calls `then`, perhaps at once, when `debt` no longer holds things up.
  void after(JobId job, Debt debt, IfStalled if_stalled, std::function<void()> then);

  // For a process that nothing else holds up. A debt that no gateway has could arrive after word of its
  // writer's death, if a move took it along. Only a drain is worth that risk.
  bool forbids_move(Resident& process, bool is_draining) const {
    return !is_safe(process) && !is_draining && backlogs().is_stranded(process.pv.job);
  }

  Backlogs& backlogs() const { return *hooks_.backlogs; }  // There are some if anyone has a debt.
  // What a process must take along to another node. Empty if there is nothing.
  std::string copy(Resident& process) const;
  void adopt(Resident& process, std::string_view copy) const;

  std::size_t size() const { return awaited_.size(); }

  void on_view();

 private:
  bool settle(Resident& process) const;
  bool await(Resident& process, IfStalled if_stalled);
  bool may_go_on(JobId job, Debt debt, IfStalled if_stalled) const;

  const KernelHooks& hooks_;
  Residents& residents_;
  absl::btree_set<std::pair<Pid, Debt>> awaited_;
};

}  // namespace vproc
