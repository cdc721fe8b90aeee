#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

Submitter::Submitter(Context& context) : context_(context) {
  context.on<Heard>([this](NodeId from, Heard heard) { on_heard(from, heard.submission, false); });
  context.on<Held>([this](NodeId from, Held held) { on_heard(from, held.submission, true); });
  context.on<Filed>([this](NodeId from, Filed filed) { on_filed(from, filed.submission); });
}

void Submitter::submit(JobRecord record, std::function<void()> on_safe) {
  context_.tell_coordinators(Submit{context_.view(), ++last_submission_, record});
  if (record.is_opened()) context_.kernel.reserve(record.id);
  pending_[last_submission_] = {std::move(record), std::move(on_safe)};
}

void Submitter::resubmit() {
  on_filed_ = nullptr;
  for (auto& [submission, pending] : pending_) {
    pending.heard = pending.held = pending.filed = {};
    context_.tell_coordinators(Submit{context_.view(), submission, pending.record});
  }
}

void Submitter::await_filing(std::function<void()> done) {
  awaited_ = last_submission_;
  on_filed_ = std::move(done);
  check_filing();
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
  pending.heard.set(number_of(from));
  if (is_stored) pending.held.set(number_of(from));
  if (!pending.on_safe || pending.held.none() || !context_.is_majority(pending.heard)) return;
  const std::function<void()> on_safe = std::exchange(pending.on_safe, nullptr);
  on_safe();
}

void Submitter::on_filed(NodeId from, std::uint64_t submission) {
  const auto found = pending_.find(submission);
  if (found == pending_.end()) return;
  if (!context_.is_everyone(found->second.filed.set(number_of(from)))) return;
  if (found->second.record.is_opened()) context_.kernel.unreserve(found->second.record.id);
  pending_.erase(found);
  check_filing();
}

void Submitter::check_filing() {
  if (on_filed_ && (pending_.empty() || pending_.begin()->first > awaited_))
    std::exchange(on_filed_, nullptr)();
}

}  // namespace vproc::ledger
