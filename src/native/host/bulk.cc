// The part of JobAgent that takes what its programs have written behind, and borrows input for them.
#include "native/host/job_agent.h"
#include "native/host/stand_in.h"

namespace vproc::stand_in {

using Standing = Backlogs::Standing;

namespace {

// No receipt stands for what a need has written beside its stdout. With no `writers`, any program may have.
void note_side_output(const Stream& target, const std::vector<StandIn*>& writers,
                      const std::map<bridge::Key, StandIn*>& all) {
  if (target == nullptr || !target->is_counted_everywhere()) return;
  for (StandIn* writer : writers) writer->note_use_of(target);
  if (!writers.empty()) return;
  for (const auto& [key, program] : all) program->note_use_of(target);
}

}  // namespace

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
  if (write.data.empty() || write.data.size() > may_write_behind_ || write.others.size() > write.most_others)
    return reject("output that it was not allowed");
  may_write_behind_ -= write.data.size();
  std::vector<StandIn*> writers{find(write.writer)};
  for (const bridge::Key other : write.others) writers.push_back(find(other));
  std::erase_if(writers, [](const StandIn* writer) { return writer == nullptr || !writer->may_write(); });
  const auto may_write = [](const auto& entry) { return entry.second->may_write(); };
  if (write.writer == 0 ? std::ranges::none_of(processes_, may_write) : writers.empty()) {
    const std::string text = "the last output of a killed program was lost, as its agent was not answering";
    if (admit_notice(text)) services_->node.kernel().add_notice(job(), {text, true});
    return;
  }
  const Stream target = stream(write.stream);
  if (target == nullptr) return reject("output for a stream that it does not have");
  for (const StandIn* writer : writers) services_->streams.note_writer(job(), writer->vproc().pid(), target);
  note_side_output(target, writers, processes_);
  const Debt debt = services_->streams.write_behind(
      job(), writers.size() == 1 ? writers.front()->vproc().pid() : Pid{}, target,
      {write.data, write.is_paged}, write.is_shared || writers.empty());
  if (debt == 0) return reject("output for a stream that cannot be written behind");
  for (StandIn* writer : writers) writer->add_own_debt(debt);
  granted_.at(write.stream).unacknowledged.push_back(debt);
  forget_acknowledged(granted_.at(write.stream));
}

void JobAgent::on(const bridge::WroteAstray& write) {
  if (write.data.empty() || write.data.size() > bridge::longest_stray)
    return reject("stray output that no proxy could hold");
  note_side_output(stream(write.stream), {}, processes_);
  services_->streams.write_stray(job(), stream(write.stream), write.data,
                                 [weak = weak_from_this(), key = write.stream] {
                                   if (const auto agent = weak.lock())
                                     agent->link_->send(bridge::StrayTaken{key});
                                 });
}

void JobAgent::forget_acknowledged(Granted& granted) const {
  const Backlogs& backlogs = *services_->node.kernel().hooks().backlogs;
  std::vector<Debt>& debts = granted.unacknowledged;
  debts.erase(std::unique(debts.begin(), debts.end()), debts.end());
  std::erase_if(debts, [&](Debt debt) { return backlogs.standing(job(), debt) == Standing::safe; });
}

void JobAgent::on(const bridge::WantAllowance& wish) {
  const auto found = granted_.find(wish.stream);
  if (found == granted_.end() || std::exchange(found->second.is_owed_allowance, true)) return;
  if (wish.check == 0) return allow(wish, /*is_usable=*/true);
  services_->streams.check_output(job(), found->second.stream,
                                  [weak = weak_from_this(), wish](bool is_usable) {
                                    if (const auto agent = weak.lock()) agent->allow(wish, is_usable);
                                  });
}

void JobAgent::recall_allowance(const Description& pipe) {
  if (keys_.contains(&pipe)) link_->send(bridge::RecallAllowances{});
}

// While acknowledgements are due, each of them may bring more credit.
void JobAgent::allow(bridge::WantAllowance wish, bool is_usable) {
  const auto found = granted_.find(wish.stream);
  if (found == granted_.end()) return;
  Granted& granted = found->second;
  forget_acknowledged(granted);
  const std::uint32_t bytes = is_usable ? services_->streams.credit_for_programs(job(), granted.stream) : 0;
  if (is_usable && bytes < bridge::largest_write_behind / 4 && !granted.unacknowledged.empty()) {
    return services_->node.kernel().hooks().backlogs->await(job(), granted.unacknowledged.front(),
                                                            [weak = weak_from_this(), wish] {
                                                              if (const auto agent = weak.lock())
                                                                agent->allow(wish, /*is_usable=*/true);
                                                            });
  }
  granted.is_owed_allowance = false;
  granted.has_had_allowance |= bytes != 0;
  if (bytes != 0)
    may_write_behind_ = std::min(may_write_behind_ + bytes + most_overdrawn, most_written_behind);
  link_->send(
      bridge::Allowance{wish.stream, bytes, wish.check, services_->streams.is_credit_exact(granted.stream)});
}

void JobAgent::on(const bridge::Borrow& wish) {
  const auto pass_on = [weak = weak_from_this(), loan = wish.loan](std::string_view block) {
    if (const auto agent = weak.lock()) agent->link_->send(bridge::Borrowed{loan, block});
  };
  const auto ended = [weak = weak_from_this(), reader = wish.reader](Debt debt) {
    const auto agent = weak.lock();
    if (agent == nullptr) return;
    agent->intake_.reset();
    StandIn* process = agent->find(reader);
    if (process == nullptr) return;
    process->on_intake_ended(debt);
  };
  if (intake_ != nullptr) return pass_on({});
  const Intake::Reach reach = wish.is_one_block ? Intake::Reach::one_block : Intake::Reach::far;
  intake_ = services_->streams.take_ahead(job(), stream(wish.stream), reach, {pass_on, ended});
  if (intake_ == nullptr) return pass_on({});
  borrowed_ = wish;
}

void JobAgent::on(const bridge::ReadBorrowed& count) {
  if (intake_ == nullptr || count.loan != borrowed_.loan) return;
  if (count.is_over) return intake_->end(count.bytes);
  intake_->note_read(count.bytes);
}

// Its programs are gone, and may have read all that they were sent.
void JobAgent::end_intake() {
  if (intake_ != nullptr) intake_->end(UINT64_MAX);
}

void JobAgent::find_pipe_users(bridge::FindPipeUsers question, Look found) {
  if (looks_.size() >= most_looks) looks_.erase(looks_.begin());
  question.id = services_->new_key();
  looks_[question.id] = std::move(found);
  link_->send(question);
}

bool JobAgent::has_parent_among(const std::vector<bridge::Key>& programs) const {
  return std::ranges::any_of(programs, [this](bridge::Key key) {
    const StandIn* program = find(key);
    return program != nullptr && Kernel::has_living_children(program->vproc());
  });
}

void JobAgent::on(const bridge::PipeUsers& users) {
  ++answers_;
  if (const auto look = looks_.extract(users.id)) look.mapped()(users);
}

void JobAgent::watch_offsets(const std::vector<int>& descriptors) {
  link_->send(bridge::WatchOffsets{descriptors});
}

void JobAgent::on(const bridge::OffsetMoved& moved) {
  services_->streams.note_unseen_read(job(), moved.descriptor);
}

// Any question will do, since the agent sends all that it holds ahead of an answer.
std::uint64_t JobAgent::ask_for_answer() {
  link_->send(bridge::FindPipeUsers{services_->new_key(), -1});
  return answers_;
}

bool JobAgent::may_hold_output(std::uint64_t mark) const {
  return answers_ == mark && std::ranges::any_of(granted_, [](const auto& entry) {
           return entry.second.has_had_allowance || entry.second.stream->is_terminal();
         });
}

}  // namespace vproc::stand_in
