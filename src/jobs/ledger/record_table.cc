#include "jobs/ledger/record_table.h"

#include <algorithm>

namespace vproc::ledger {
namespace {

constexpr Duration expiry_period = 1s;

bool was_left(const JobRecord& record) {
  return record.is_opened() && (record.client.is_detached() || record.client.is_stopped());
}

}  // namespace

std::size_t weight_of(const JobRecord& record) {
  constexpr std::size_t fixed_part = 200, per_departed_node = 30;
  const Progress& progress = record.progress.or_blank();
  std::size_t programs = 0;
  for (const auto& [path, program] : record.programs.or_blank())
    programs += sizeof program + path.size() + program.end.size();
  return fixed_part + programs + record.command.size() + record.output.size() + record.plan.size() +
         record.output_as_named.or_blank().size() + record.submitted.or_blank().size() +
         record.notices.all().size() * Notices::max_text +
         (progress.departed.size() + progress.corrections.size()) * per_departed_node;
}

RecordTable::RecordTable(Context& context, std::function<void(const JobRecord&)> expired)
    : context_(context), expired_(std::move(expired)), expiry_timer_(context.timers, [this] { expire(); }) {}

RecordTable::Entry& RecordTable::begin_change(JobId job) {
  const auto [found, fresh] = entries_.try_emplace(job, Entry{{.id = job}});
  if (fresh) context_.kernel.reserve(job);
  const JobRecord& record = found->second.record();
  if (current_.erase(job) != 0) current_weights_[record.uid] -= weight_of(record);
  unstored_.erase(job);
  expiry_.remove(job);
  release(job);
  return found->second;
}

// A user knows a job by its first ID. So its earlier attempts count as having ended when its last one did.
void RecordTable::end_change(const Entry& entry) {
  if (entry.stored.successor) predecessors_[*entry.stored.successor] = entry.stored.id;
  shelve(entry);
  note_waiting(entry.record());
  const bool is_current = current_.contains(entry.stored.id);
  for (auto link = predecessors_.find(entry.stored.id);
       link != predecessors_.end() && current_.contains(link->second) != is_current;
       link = predecessors_.find(link->second)) {
    if (!entries_.contains(link->second)) break;
    Entry& earlier = begin_change(link->second);
    if (!is_current && earlier.known_at) {
      earlier.known_at = entry.known_at;
      earlier.ended_at = entry.ended_at;
    }
    shelve(earlier);
  }
}

void RecordTable::shelve(const Entry& entry) {
  const JobRecord& record = entry.record();
  if (!entry.is_stored()) unstored_.insert(record.id);
  if (entry.may_expire() && !(record.successor && current_.contains(*record.successor))) {
    expiry_.add(record.id,
                {record.uid, was_left(record), weight_of(record), *entry.known_at, *entry.ended_at});
    expiry_timer_.set_within(expiry_period);
  } else {
    current_.insert(record.id);
    current_weights_[record.uid] += weight_of(record);
  }
}

void RecordTable::note_waiting(const JobRecord& record) {
  const bool waits = record.has_not_begun() && !record.is_settled();
  for (const Prerequisite& prerequisite : record.after.or_blank()) {
    if (waits) waits_.emplace(prerequisite.job, record.id);
    if (waits || waits_.erase({prerequisite.job, record.id}) == 0) continue;
    for (const JobId attempt : attempts_of(prerequisite.job)) {
      if (kept_.contains(attempt)) shelve(begin_change(attempt));
    }
  }
}

bool RecordTable::keep_if_awaited(JobId job) {
  if (waits_.empty()) return false;
  for (const JobId attempt : attempts_of(job)) {
    const auto wait = waits_.lower_bound({attempt, {}});
    if (wait == waits_.end() || wait->first != attempt) continue;
    const Kept& kept =
        kept_[job] = {entries_.at(wait->second).record().uid, weight_of(entries_.at(job).stored)};
    current_weights_[kept.payer] += kept.weight;
    return true;
  }
  return false;
}

void RecordTable::release(JobId job) {
  if (const auto kept = kept_.extract(job)) current_weights_[kept.mapped().payer] -= kept.mapped().weight;
}

void RecordTable::merge(const JobRecord& record) {
  Entry& entry = begin_change(record.id);
  JobRecord known = entry.record();
  // Each change has the whole record written again, so a job must not be able to change its notices for ever.
  Notices notices = known.notices;
  for (const Notice& notice : record.notices.all()) notices.add_if_room(notice);
  known.merge(record);
  known.notices = std::move(notices);
  if (known != entry.stored) entry.ahead = std::make_unique<JobRecord>(std::move(known));
  end_change(entry);
}

RecordTable::Gain RecordTable::merge_stored(const JobRecord& record) {
  Entry& entry = begin_change(record.id);
  const JobRecord before = entry.stored;
  JobRecord heard = entry.record();
  heard.ordinal = std::max(heard.ordinal, record.ordinal);  // That comes of storing it, and is no news.
  entry.stored.merge(record);
  last_ordinal_ = std::max(last_ordinal_, record.ordinal);
  if (entry.ahead) entry.ahead->merge(record);
  if (entry.record() == entry.stored) entry.ahead.reset();
  if (record.ended && !entry.known_at) {
    entry.known_at = entry.ended_at = context_.timers.now();
    // Of an end that we did not witness, the wall clocks are all that we have.
    const LedgerOptions& options = context_.options;
    const WallTime age = heard.ended ? WallTime{} : options.wall_clock() - *record.ended;
    *entry.ended_at -= std::clamp(age, WallTime{}, std::chrono::ceil<WallTime>(options.retention));
  }
  end_change(entry);
  if (entry.record() != heard) return Gain::news;
  return entry.stored != before ? Gain::that_it_is_stored : Gain::nothing;
}

void RecordTable::drop(JobId job) {
  if (const auto next = entries_.at(job).stored.successor) predecessors_.erase(*next);
  entries_.erase(job);
  release(job);
  expiry_.remove(job);
  context_.kernel.unreserve(job);
}

std::vector<JobId> RecordTable::clear() {
  std::vector<JobId> jobs;
  jobs.reserve(entries_.size());
  for (const auto& [job, entry] : std::exchange(entries_, {})) jobs.push_back(job);
  unstored_.clear();
  current_.clear();
  predecessors_.clear();
  waits_.clear();
  kept_.clear();
  current_weights_.clear();
  expiry_.clear();
  expiry_timer_.cancel();
  return jobs;
}

const JobRecord* RecordTable::find_unfinished(JobId job) const {
  const auto found = entries_.find(job);
  return found == entries_.end() || found->second.record().ended ? nullptr : &found->second.record();
}

const RecordTable::Entry* RecordTable::find(JobId job) const {
  const Entry* latest = nullptr;
  for (auto each = entries_.lower_bound(job); each != entries_.end() && job.matches(each->first); ++each) {
    const JobRecord& record = each->second.record();
    if (record.is_opened() && (latest == nullptr || latest->record().began_before(record)))
      latest = &each->second;
  }
  return latest;
}

std::set<JobId> RecordTable::attempts_of(JobId job) const {
  const Entry* named = find(job);
  if (named == nullptr) return {};
  std::set attempts{named->stored.id};
  for (auto link = predecessors_.find(named->stored.id);
       link != predecessors_.end() && attempts.insert(link->second).second;)
    link = predecessors_.find(link->second);
  for (const Entry* each = named;
       each != nullptr && each->stored.successor && attempts.insert(*each->stored.successor).second;)
    each = find(*each->stored.successor);
  return attempts;
}

JobPage RecordTable::list(JobId from, const JobFilter& filter) const {
  // Three coordinators each send the asker a page, so each sends a third of what may be held at once.
  const std::size_t third = (context_.options.page_size + 2) / 3;
  // The heap keeps room for some ten copies of a page, which would be much beside a small table.
  const std::size_t page_size = std::clamp(entries_.size() / 64, (third + 1) / 2, third);
  JobPage page;
  const auto add = [&](const JobRecord& record) {
    if (page.records.size() == page_size) {
      page.next = record.id;
    } else if (record.is_opened() && (filter.name.empty() || record.name == filter.name)) {
      JobRecord& row = page.records.emplace_back(record);
      row.drop_secrets();
      if (row.progress) row.progress->failures = {};
    }
  };
  if (filter.attempts_of) {
    for (const JobId job : attempts_of(*filter.attempts_of)) {
      if (job >= from && !page.next && entries_.contains(job)) add(entries_.at(job).stored);
    }
    return page;
  }
  for (auto each = entries_.lower_bound(from); each != entries_.end() && !page.next; ++each)
    add(each->second.stored);
  return page;
}

void RecordTable::expire() {
  const Instant now = context_.timers.now();
  for (const JobId job : expiry_.take_due(now)) {
    if (keep_if_awaited(job)) continue;
    const JobRecord record = std::move(entries_.at(job).stored);
    drop(job);
    expired_(record);
  }
  if (const std::optional<Instant> next = expiry_.next_due())
    expiry_timer_.set(std::max(*next - now, expiry_period));
}

}  // namespace vproc::ledger
