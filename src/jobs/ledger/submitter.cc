#include "jobs/ledger/submitter.h"

#include "base/callbacks.h"
#include "base/wait_group.h"
#include "jobs/ledger/notice_board.h"

namespace vproc::ledger {

Submitter::Submitter(Context& context) : context_(context) {
  context.on<Heard>([this](NodeId from, Heard heard) { on_heard(from, heard.submission, false); });
  context.on<Held>([this](NodeId from, Held held) { on_heard(from, held.submission, true); });
  context.on<Filed>([this](NodeId from, Filed filed) { on_filed(from, filed.submission); });
}

void Submitter::submit(JobRecord record, std::function<void()> on_safe) {
  add({std::move(record), context_.view(), std::move(on_safe)});
}

void Submitter::submit_to_all(JobRecord record, std::function<void()> on_held) {
  add({.record = std::move(record), .made_in = context_.view(), .on_held = std::move(on_held)});
}

void Submitter::submit_notice(JobId job, const Notice& notice, std::function<void()> on_safe) {
  JobRecord news{.id = job};
  news.notices.add(notice);
  if (!only_tells_of_failed_node(news)) return submit(std::move(news), std::move(on_safe));
  std::uint64_t& submission = gathered_[job];
  if (submission == 0) {
    submission = ++last_submission_;
    pending_[submission] = {.record = {.id = job}, .made_in = context_.view()};
  }
  Pending& pending = pending_.at(submission);
  pending.record.notices.add(notice);
  if (on_safe) add_listener(pending.on_safe, std::move(on_safe));
  gathering_timer_.set_within(0ms);
}

void Submitter::send(std::uint64_t submission, const Pending& pending) {
  context_.tell_coordinators(Submit{context_.term(), submission, pending.record, pending.made_in});
}

void Submitter::send_gathered() {
  for (const auto& [job, submission] : std::exchange(gathered_, {}))
    send(submission, pending_.at(submission));
}

void Submitter::add(Pending pending) {
  send_gathered();
  send(++last_submission_, pending);
  if (pending.record.is_opened()) context_.kernel.reserve(pending.record.id);
  pending_[last_submission_] = std::move(pending);
}

void Submitter::resubmit() {
  gathered_.clear();
  for (auto& [submission, pending] : pending_) {
    pending.heard = pending.held = pending.filed = {};
    send(submission, pending);
  }
}

void Submitter::await_notices(std::function<void()> done) {
  const WaitGroup notices(std::move(done));
  for (auto& [submission, pending] : pending_) {
    if (!pending.is_safe && !pending.record.notices.all().empty())
      add_listener(pending.on_safe, notices.add());
  }
  notices.close();
}

bool Submitter::has_status_of(JobId job) const {
  return std::ranges::any_of(pending_, [job](const auto& entry) {
    return entry.second.record.id == job && entry.second.record.status;
  });
}

void Submitter::on_heard(NodeId from, std::uint64_t submission, bool is_stored) {
  const auto found = pending_.find(submission);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  pending.heard.set(context_.seat_of(from));
  if (is_stored) pending.held.set(context_.seat_of(from));
  if (pending.held.none() || !context_.is_majority(pending.heard)) return;
  pending.is_safe = true;
  if (const std::function<void()> on_safe = std::exchange(pending.on_safe, nullptr)) on_safe();
  if (pending.on_held && context_.is_everyone(pending.held)) std::exchange(pending.on_held, nullptr)();
}

void Submitter::on_filed(NodeId from, std::uint64_t submission) {
  const auto found = pending_.find(submission);
  if (found == pending_.end()) return;
  if (!context_.is_everyone(found->second.filed.set(context_.seat_of(from)))) return;
  if (found->second.record.is_opened()) context_.kernel.unreserve(found->second.record.id);
  pending_.erase(found);
}

}  // namespace vproc::ledger
