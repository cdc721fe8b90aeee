#include "jobs/ledger/record_table.h"

#include <algorithm>

namespace vproc::ledger {
namespace {

struct Finished {
  const RecordTable::Entry* entry;
  JobId job;
  bool is_later_than(const Finished& other) const {
    return std::tie(entry->ended_at, job) > std::tie(other.entry->ended_at, other.job);
  }
};
using ByUser = std::map<Uid, std::vector<Finished>>;

// Adds to `due` what is beyond each user's own limit. What is left is in order, with the oldest last.
void limit_each(ByUser& by_user, const LedgerOptions& options, std::vector<JobId>& due) {
  for (auto& [user, finished] : by_user) {
    std::ranges::sort(finished, &Finished::is_later_than);
    std::size_t count = 0, bytes = 0;
    while (count < std::min(finished.size(), options.user_max_finished) && bytes <= options.user_bytes_kept)
      bytes += weight_of(finished[count++].entry->stored);
    for (; finished.size() > count; finished.pop_back()) due.push_back(finished.back().job);
  }
}

// The oldest of the user who has most goes, so that nobody's flood of jobs takes another's status.
void limit_all(ByUser& by_user, std::size_t most, std::vector<JobId>& due) {
  std::size_t count = 0;
  for (const auto& [user, finished] : by_user) count += finished.size();
  const auto keeps_less = [](const auto& one, const auto& other) {
    if (one.second.size() != other.second.size()) return one.second.size() < other.second.size();
    return !one.second.empty() && one.second.back().is_later_than(other.second.back());
  };
  for (; count > most; --count) {
    std::vector<Finished>& longest = std::ranges::max_element(by_user, keeps_less)->second;
    due.push_back(longest.back().job);
    longest.pop_back();
  }
}

// Whether its status has gone to no client that was waiting for it.
bool was_left(const JobRecord& record) {
  return record.is_opened() && (record.client.is_detached() || record.client.is_stopped());
}

}  // namespace

std::size_t weight_of(const JobRecord& record) {
  constexpr std::size_t fixed_part = 200, per_departed_node = 30;
  return fixed_part + record.command.size() + record.output.size() + record.plan.size() +
         record.notices.all().size() * Notices::max_text +
         record.progress.or_blank().failures.by_pid.size() * FailedNeeds::longest_command +
         record.progress.or_blank().departed.size() * per_departed_node;
}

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
  // Each change has the whole record written again, so a job must not be able to change its notices for ever.
  Notices notices = known.notices;
  for (const Notice& notice : record.notices.all()) notices.add_if_room(notice);
  known.merge(record);
  known.notices = std::move(notices);
  if (known != entry.stored) entry.ahead = std::make_unique<JobRecord>(std::move(known));
}

bool RecordTable::merge_stored(const JobRecord& record) {
  Entry& entry = enter(record);
  const JobRecord before = entry.stored;
  const bool has_seen_end = entry.record().ended.has_value();
  entry.stored.merge(record);
  if (entry.ahead) entry.ahead->merge(record);
  if (entry.record() == entry.stored) entry.ahead.reset();
  if (record.ended && !entry.known_at) {
    entry.known_at = entry.ended_at = context_.timers.now();
    // Of an end that we did not witness, the wall clocks are all that we have.
    const LedgerOptions& options = context_.options;
    const WallTime age = has_seen_end ? WallTime{} : options.wall_clock() - *record.ended;
    *entry.ended_at -= std::clamp(age, WallTime{}, std::chrono::ceil<WallTime>(options.retention));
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

// Every coordinator applies the same rule by itself, so expiry needs no message.
// Invariant: a record goes only when the store has all of it. By then whoever waited for it has been
// answered.
void RecordTable::expire() {
  const LedgerOptions& options = context_.options;
  const Instant now = context_.timers.now();
  std::vector<JobId> due;
  ByUser attached, detached;
  for (const auto& [job, entry] : entries_) {
    if (!entry.may_expire()) continue;
    const Duration age = now - *entry.known_at;
    if (age >= options.retention) {
      due.push_back(job);
      continue;
    }
    expiry_.set_within(options.retention - age + 1ms);
    if (age < options.least_age) expiry_.set_within(options.least_age - age + 1s);
    (was_left(entry.stored) ? detached : attached)[entry.stored.uid].push_back({&entry, job});
  }
  const auto is_young = [&](const Finished& each) { return now - *each.entry->known_at < options.least_age; };
  const auto limit = [&](ByUser& by_user, std::size_t most) {
    limit_each(by_user, options, due);
    for (auto& [user, finished] : by_user) std::erase_if(finished, is_young);
    limit_all(by_user, most, due);
  };
  limit(attached, options.max_finished);
  limit(detached, options.max_finished_detached);
  for (const JobId job : due) {
    entries_.erase(job);
    context_.kernel.unreserve(job);
    expired_(job);
  }
}

}  // namespace vproc::ledger
