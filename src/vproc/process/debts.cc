#include "vproc/process/debts.h"

namespace vproc {

Debts::Debts(const KernelHooks& hooks, Residents& residents) : hooks_(hooks), residents_(residents) {}

bool Debts::settle(Resident& process) const {
  if (backlogs().standing(process.pv.job, process.debt) == Backlogs::Standing::safe) process.debt = 0;
  return process.debt == 0;
}

bool Debts::may_go_on(JobId job, Debt debt, IfStalled if_stalled) const {
  const Backlogs::Standing standing = debt == 0 ? Backlogs::Standing::safe : backlogs().standing(job, debt);
  return standing == Backlogs::Standing::safe ||
         (standing == Backlogs::Standing::stalled && if_stalled == IfStalled::pass);
}

bool Debts::await(Resident& process, IfStalled if_stalled) {
  if (settle(process) || may_go_on(process.pv.job, process.debt, if_stalled)) return false;
  const std::pair key(process.pv.pid, process.debt);
  if (awaited_.contains(key)) return true;
  awaited_.insert(key);
  backlogs().await(process.pv.job, process.debt, [this, key] {
    awaited_.erase(key);
    residents_.wake(key.first);
  });
  return true;
}

bool Debts::holds_up_image(Resident& saved) const {
  const Debt debt = hooks_.backlogs == nullptr ? 0 : backlogs().debt_of_images(saved.pv.job);
  if (may_go_on(saved.pv.job, debt, IfStalled::pass)) return false;
  saved.add_debt(debt);
  return true;
}

void Debts::after(JobId job, Debt debt, IfStalled if_stalled, std::function<void()> then) {
  if (may_go_on(job, debt, if_stalled)) return then();
  backlogs().await(job, debt, [=, this, then = std::move(then)] { after(job, debt, if_stalled, then); });
}

std::string Debts::copy(Resident& process) const {
  if (hooks_.backlogs == nullptr) return {};
  return backlogs().copy(process.pv.job, is_safe(process) ? 0 : process.debt);
}

void Debts::adopt(Resident& process, std::string_view copy) const {
  if (copy.empty() || hooks_.backlogs == nullptr) return;
  process.add_debt(backlogs().adopt(process.pv.job, copy, process.pv.pid));
}

void Debts::on_view() {
  // A drain may have begun.
  for (const auto& [pid, debt] : awaited_) residents_.wake(pid);
}

}  // namespace vproc
