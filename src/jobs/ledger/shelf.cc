#include "jobs/ledger/shelf.h"

namespace vproc::ledger {

Shelf::Shelf(Context& context, std::function<void(JobId)> expired)
    : context_(context), expired_(std::move(expired)), expiry_(context.timers, [this] { expire(); }) {}

void Shelf::merge(const JobRecord& record) {
  const auto [found, fresh] = entries_.try_emplace(record.id, Entry{{.id = record.id}, {.id = record.id}});
  if (fresh) context_.kernel.reserve(record.id);
  found->second.record.merge(record);
  if (record.ended) expiry_.set_within(1s);
}

void Shelf::merge_stored(const JobRecord& record) {
  merge(record);
  entries_.at(record.id).stored.merge(record);
}

void Shelf::clear() {
  for (const auto& [job, entry] : std::exchange(entries_, {})) handed_over_.push_back(job);
  expiry_.cancel();
}

void Shelf::on_settled() {
  for (const JobId job : std::exchange(handed_over_, {})) context_.kernel.unreserve(job);
}

const Shelf::Entry* Shelf::find(JobId job) const {
  const Entry* latest = nullptr;
  for (auto each = entries_.lower_bound(job); each != entries_.end() && job.matches(each->first); ++each) {
    const JobRecord& record = each->second.record;
    if (record.is_opened() && (latest == nullptr || record.started > latest->record.started))
      latest = &each->second;
  }
  return latest;
}

// Every coordinator applies the same rule by itself, so expiry needs no message.
void Shelf::expire() {
  std::vector<std::pair<WallTime, JobId>> finished;
  for (const auto& [job, entry] : entries_) {
    if (entry.record.ended) finished.emplace_back(*entry.record.ended, job);
  }
  std::ranges::sort(finished, std::greater{});
  const LedgerOptions& options = context_.options;
  const WallTime now = options.wall_clock();
  for (; !finished.empty(); finished.pop_back()) {
    const auto [ended, job] = finished.back();
    const Duration left = options.retention - (now - ended);
    if (left > 0s && finished.size() <= options.max_finished) return expiry_.set(left + 1ms);
    entries_.erase(job);
    context_.kernel.unreserve(job);
    expired_(job);
  }
}

}  // namespace vproc::ledger
