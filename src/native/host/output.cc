// The part of JobAgent that takes what its programs have written behind.
#include "native/host/job_agent.h"
#include "native/host/stand_in.h"

namespace vproc::stand_in {

using Standing = Backlogs::Standing;

Debt JobAgent::shared_debt() const { return services_->streams.debt_of_programs(job()); }

Standing JobAgent::await(Debt debt, Vproc& process) {
  if (debt == 0) return Standing::safe;
  Backlogs& backlogs = *services_->node.kernel().hooks().backlogs;
  const Standing standing = backlogs.standing(job(), debt);
  const std::pair waiter(&process, debt);
  if (standing == Standing::safe || waiters_.contains(waiter)) return standing;
  waiters_.insert(waiter);
  backlogs.await(job(), debt, [weak = weak_from_this(), waiter] {
    const auto agent = weak.lock();
    if (agent == nullptr) return;
    agent->waiters_.erase(waiter);
    if (agent->services_->started.contains(waiter.first)) waiter.first->wake();
  });
  return standing;
}

// A program counts as gone without its agent's word only if it was killed while the agent was not answering.
void JobAgent::on(const bridge::WroteBehind& write) {
  const Stream target = stream(write.stream);
  if (write.data.empty() || write.data.size() > may_write_behind_)
    return reject("output that it was not allowed");
  may_write_behind_ -= write.data.size();
  StandIn* writer = find(write.writer);
  if (writer == nullptr || !writer->may_write()) {
    const std::string text = "the last output of a killed program was lost, as its agent was not answering";
    if (admit_notice(text)) services_->node.kernel().add_notice(job(), {text, true});
    return;
  }
  const Debt debt =
      services_->streams.write_behind(job(), writer->vproc().pid(), target, write.data, write.is_shared);
  if (debt == 0) return reject("output for a stream that is not its client's");
  writer->add_own_debt(debt);
  last_debt_ = debt;
}

// Each allowance waits for the output that came before the last one, so that one is used while the next is
// acknowledged.
void JobAgent::on(const bridge::WantAllowance& /*wish*/) {
  if (owes_allowance_) return;
  owes_allowance_ = true;
  allow_after(std::exchange(debt_at_last_wish_, last_debt_));
}

void JobAgent::allow_after(Debt debt) {
  Backlogs& backlogs = *services_->node.kernel().hooks().backlogs;
  if (debt != 0 && backlogs.standing(job(), debt) != Standing::safe) {
    return backlogs.await(job(), debt, [weak = weak_from_this(), debt] {
      if (const auto agent = weak.lock()) agent->allow_after(debt);
    });
  }
  owes_allowance_ = false;
  const std::uint32_t bytes = services_->streams.credit_for_programs(job());
  may_write_behind_ = std::min(may_write_behind_ + bytes, most_written_behind);
  link_->send(bridge::Allowance{bytes});
}

}  // namespace vproc::stand_in
