#include "jobs/ledger/record_table.h"

#include <algorithm>

namespace vproc::ledger {

RecordTable::RecordTable(Context& context, std::function<void(JobId)> expired)
    : context_(context), expired_(std::move(expired)), expiry_(context.timers, [this] { expire(); }) {}

RecordTable::Entry& RecordTable::enter(const JobRecord& record) {
  const auto [found, fresh] = entries_.try_emplace(record.id, Entry{{.id = record.id}});
  if (fresh) context_.kernel.reserve(record.id);
  if (record.ended) expiry_.set_within(1s);
  return found->second;
}

void RecordTable::merge(const JobRecord& record) {
  Entry& entry = enter(record);
  JobRecord known = entry.record();
  known.merge(record);
  if (known != entry.stored) entry.ahead = std::make_unique<JobRecord>(std::move(known));
  if (record.ended) entry.ended_at = context_.timers.now();
}

bool RecordTable::merge_stored(const JobRecord& record) {
  Entry& entry = enter(record);
  const JobRecord before = entry.stored;
  entry.stored.merge(record);
  if (entry.ahead) entry.ahead->merge(record);
  if (entry.record() == entry.stored) entry.ahead.reset();
  if (record.ended &&
      !entry.ended_at) {  // Of an end that we did not witness, the wall clocks are all that we have.
    const LedgerOptions& options = context_.options;
    const WallTime age = options.wall_clock() - *record.ended;
    entry.ended_at =
        context_.timers.now() - std::clamp(age, WallTime{}, std::chrono::ceil<WallTime>(options.retention));
  }
  return entry.stored != before;
}

void RecordTable::clear() {
  for (const auto& [job, entry] : std::exchange(entries_, {})) handed_over_.push_back(job);
  expiry_.cancel();
}

void RecordTable::on_settled() {
  for (const JobId job : std::exchange(handed_over_, {})) context_.kernel.unreserve(job);
}

const RecordTable::Entry* RecordTable::find(JobId job) const {
  const Entry* latest = nullptr;
  for (auto each = entries_.lower_bound(job); each != entries_.end() && job.matches(each->first); ++each) {
    const JobRecord& record = each->second.record();
    if (record.is_opened() && (latest == nullptr || record.started > latest->record().started))
      latest = &each->second;
  }
  return latest;
}

JobPage RecordTable::list(JobId from) const {
  // Three coordinators each send the asker a page, so each sends a third of what may be held at once.
  const std::size_t page_size = (context_.options.page_size + 2) / 3;
  JobPage page;
  for (auto each = entries_.lower_bound(from); each != entries_.end() && !page.next; ++each) {
    if (page.records.size() == page_size) {
      page.next = each->first;
    } else if (each->second.stored.is_opened()) {
      JobRecord& row = page.records.emplace_back(each->second.stored);
      row.plan.clear();
      if (row.progress) row.progress->failures = {};
    }
  }
  return page;
}

// Every coordinator applies the same rule by itself, so expiry needs no message. When there are too many
// records, the oldest of the user who has most goes, so that nobody's flood of jobs takes another's status.
void RecordTable::expire() {
  using Finished = std::vector<std::pair<Instant, JobId>>;  // The oldest is last.
  const LedgerOptions& options = context_.options;
  const Instant now = context_.timers.now();
  std::vector<JobId> due;
  std::map<Uid, Finished> by_user;
  std::size_t count = 0;
  for (const auto& [job, entry] : entries_) {
    if (!entry.ended_at) continue;
    const Duration left = options.retention - (now - *entry.ended_at);
    if (left <= 0s) {
      due.push_back(job);
      continue;
    }
    expiry_.set_within(left + 1ms);
    by_user[entry.record().uid].emplace_back(*entry.ended_at, job);
    ++count;
  }
  for (auto& [user, finished] : by_user) std::ranges::sort(finished, std::greater{});
  const auto keeps_less = [](const auto& one, const auto& other) {
    if (one.second.size() != other.second.size()) return one.second.size() < other.second.size();
    return !one.second.empty() && one.second.back() > other.second.back();
  };
  for (; count > options.max_finished; --count) {
    Finished& most = std::ranges::max_element(by_user, keeps_less)->second;
    due.push_back(most.back().second);
    most.pop_back();
  }
  for (const JobId job : due) {
    entries_.erase(job);
    context_.kernel.unreserve(job);
    expired_(job);
  }
}

}  // namespace vproc::ledger
