#include "jobs/ledger/archive.h"

#include "base/invariant.h"
#include "jobs/ledger/stored_record.h"
#include "membership/view_fence.h"

namespace vproc::ledger {
namespace {

constexpr const char* unreadable_folder = "unreadable/";
constexpr const char* stamp_key = "jobs/last-write";
constexpr Duration retry_delay = 200ms;
constexpr std::size_t enough_bytes = 256 << 10;  // For one write or page. etcd takes 1.5 MiB.
constexpr std::size_t large_page = 4 << 20;

std::uint64_t writes_up_to(const Stamp& stamp) { return stamp ? Reader(*stamp).take<std::uint64_t>() : 0; }

// etcd walks all the keys that are left for each page, so pages of small records grow.
std::size_t next_page_size(std::size_t keys, std::size_t bytes, std::size_t usual) {
  const std::size_t most = bytes < enough_bytes / 2 ? 10 * usual : std::max(keys, usual);
  return std::clamp<std::size_t>(keys * large_page / (bytes + 1), 1, std::min(2 * keys, most));
}

}  // namespace

Archive::Archive(Context& context, RecordTable& record_table, Listeners listeners)
    : context_(context),
      record_table_(record_table),
      listeners_(std::move(listeners)),
      write_timer_(context.timers, [this] { write(); }),
      pause_timer_(context.timers, [this] { compare_stamps(); }) {}

Duration Archive::deference() const {
  Duration delay{};
  for (const NodeId node : context_.coordinators()) {
    if (node == context_.roster.here()) break;
    if (loaded_peers_.contains(context_.roster.incarnation_of(node))) delay += retry_delay;
  }
  return delay;
}

void Archive::note_change(JobId job) {
  changed_.insert(job);
  write_timer_.set_within(deference());
}

void Archive::note_expiry(const JobRecord& job) {
  undeleted_[job.id] = {.id = job.id, .uid = job.uid, .successor = job.successor, .receipts = job.receipts};
  if (context_.is_first()) return note_change(job.id);
  expired_.insert(job.id);
}

void Archive::on_view_change() {
  std::erase_if(loaded_peers_, [this](Incarnation peer) {
    return !context_.roster.is_alive(peer) || !context_.has_seat(peer.node);
  });
  if (context_.is_first()) changed_.merge(std::exchange(expired_, {}));
  if (activity_ != Activity::calling) compare_stamps();
}

RecordTable::Gain Archive::note_stored(const JobRecord& record) {
  undeleted_.erase(record.id);
  const RecordTable::Gain gain = record_table_.merge_stored(record);
  if (!record_table_.unstored().contains(record.id)) changed_.erase(record.id);
  if (gain != RecordTable::Gain::nothing) listeners_.stored(record.id, gain);
  return gain;
}

// Another coordinator is writing, so leave it to go on.
void Archive::on(const Stored& stored) {
  follow(stored);
  for (const JobId job : stored.deleted) {
    expired_.erase(job);
    if (!record_table_.entries().contains(job) || record_table_.current().contains(job)) continue;
    listeners_.deleted(record_table_.find(job)->stored);
    record_table_.drop(job);
  }
  if (changed_.empty()) {
    write_timer_.cancel();
  } else {
    write_timer_.set(deference());
  }
  const bool has_caught_up = awaited_ && writes_up_to(stamp_) >= writes_up_to(*awaited_);
  const bool has_gap = !later_.empty();
  if ((activity_ == Activity::pausing && has_caught_up) || (activity_ == Activity::idle && has_gap))
    compare_stamps();
}

void Archive::follow(const Stored& stored) {
  for (const JobRecord& record : stored.records) note_stored(record);
  for (const JobId job : stored.deleted) {
    const auto expired = undeleted_.extract(job);
    if (expired && !record_table_.entries().contains(job)) listeners_.deleted(expired.mapped());
  }
  if (!stored.stamp) return;
  listeners_.fullness(false);
  later_[stored.replaced] = stored.stamp;
  follow_stamps();
}

void Archive::follow_stamps() {
  while (auto next = later_.extract(stamp_)) stamp_ = std::move(next.mapped());
}

void Archive::compare_stamps() {
  activity_ = Activity::calling;
  pause_timer_.cancel();
  const auto compare = [this, ours = stamp_, term = context_.term()](const Result<Store::Entries>& entries) {
    activity_ = Activity::pausing;
    if (!entries) return pause_timer_.set(retry_delay);
    on_stamp(entries->contains(stamp_key) ? Stamp(entries->at(stamp_key)) : std::nullopt, ours, term);
  };
  context_.store.read(stamp_key, lifetime_.guard(compare));
}

// News of other coordinators' writes may overtake the store's answer, or come a moment after it.
void Archive::on_stamp(const Stamp& found, const Stamp& ours_before, ViewNumber term) {
  if (last_write_ && last_write_->stamp == found) {
    RARE("a write of the ledger's that seemed to fail was made");
    on_written();
  }
  const std::uint64_t count = writes_up_to(found);
  if (found == ours_before || (writes_up_to(ours_before) < count && count <= writes_up_to(stamp_)))
    return go_on(term);
  const bool has_waited_in_vain = awaited_ && writes_up_to(stamp_) < writes_up_to(*awaited_);
  if (!loaded_in_ || count <= writes_up_to(ours_before) || has_waited_in_vain) return begin_loading();
  awaited_ = found;
  pause_timer_.set(retry_delay / 4);
}

// Only the first coordinator deletes records, so only it can tell one that was lost from one that has
// expired.
void Archive::begin_loading() {
  if (loaded_in_) RARE("the ledger had to load its records again");
  activity_ = Activity::calling;
  undeleted_.clear();  // Those that the store still has will expire anew.
  if (context_.is_first()) {
    for (const auto& [job, entry] : record_table_.entries()) unseen_.insert(unseen_.end(), job);
  }
  load_page({context_.term(), context_.options.page_size});
}

void Archive::load_page(const Load& load) {
  const auto on_page = [this, load = load](const Result<Store::Page>& page) mutable {
    if (!page && load.page_size > 1) {  // The store counts only keys, so the page may have been too large.
      load.page_size = 1;
      return load_page(load);
    }
    if (!page) {
      activity_ = Activity::pausing;
      return pause_timer_.set(retry_delay);
    }
    if (page->entries.contains(stamp_key)) load.stamp = page->entries.at(stamp_key);
    load.page_size = next_page_size(load.page_size, take(page->entries), context_.options.page_size);
    load.from = page->next;
    if (load.from) return load_page(load);
    changed_.merge(std::exchange(unseen_, {}));  // In case the store has gone back.
    stamp_ = load.stamp;
    follow_stamps();
    go_on(load.term);
  };
  context_.store.read_page({std::string(records_folder), load.page_size, load.from},
                           lifetime_.guard(on_page));
}

std::optional<JobRecord> Archive::read(const std::string& key, const std::string& value) {
  std::optional<JobRecord> record = decode_stored_record(value);
  const std::optional<JobId> job = job_with_key(key);
  if (record && record->id == job) return record;
  context_.options.log(fmt::format("the store's {} is damaged", key));
  if (!job) return std::nullopt;
  unreadable_[*job] = value;
  if (record_table_.find(*job) == nullptr) record_table_.merge(in_place_of_unreadable(*job));
  note_change(*job);
  return std::nullopt;
}

// Gives their size.
std::size_t Archive::take(const Store::Entries& entries) {
  Stored news;  // Of writes that their writers took to have failed.
  std::size_t bytes = 0;
  for (const auto& [key, value] : entries) {
    bytes += value.size();
    const std::optional<JobRecord> record = key == stamp_key ? std::nullopt : read(key, value);
    if (!record) continue;
    if (note_stored(*record) != RecordTable::Gain::nothing && loaded_in_) news.records.push_back(*record);
    if (record_table_.entries().at(record->id).stored == *record) unseen_.erase(record->id);
  }
  if (!news.records.empty()) context_.tell_coordinators(news);
  return bytes;
}

// The table has all that the store had at some moment of that term.
void Archive::go_on(ViewNumber term) {
  awaited_.reset();
  std::erase_if(later_,
                [this](const auto& write) { return writes_up_to(write.second) <= writes_up_to(stamp_); });
  const bool is_news = std::exchange(loaded_in_, term) != term;
  if (!is_loaded()) return compare_stamps();
  activity_ = Activity::idle;
  if (last_write_) {
    for (const JobRecord& record : last_write_->records) note_change(record.id);
    for (const JobId job : last_write_->deleted) note_change(job);
  }
  for (const JobId job : record_table_.unstored()) note_change(job);
  if (!write_timer_.is_set()) write();
  if (!is_news) return;
  context_.tell_coordinators(Loaded{term});
  listeners_.loaded();
}

void Archive::write() {
  if (activity_ != Activity::idle || changed_.empty()) return;
  activity_ = Activity::calling;
  const auto stamp =
      std::pair(writes_up_to(stamp_) + 1, std::pair(context_.roster.self(), ++context_.writes_begun));
  Stored& stored = last_write_.emplace(Stored{.replaced = stamp_, .stamp = encode(stamp)});
  Store::Transaction transaction{.expected = {view_fence(context_.view()), {stamp_key, stamp_}},
                                 .writes = {{stamp_key, stored.stamp}}};
  std::size_t bytes = 0;
  // The write is made only if we know of all earlier ones, so ordinals rise in the store's order.
  std::uint64_t ordinal = record_table_.last_ordinal();
  while (!changed_.empty() && transaction.writes.size() + 2 <= Store::max_writes && bytes < enough_bytes) {
    const JobId job = changed_.extract(changed_.begin()).value();
    if (const auto damaged = unreadable_.find(job); damaged != unreadable_.end()) {
      bytes += damaged->second.size();
      transaction.writes.push_back({unreadable_folder + key_of(job), damaged->second});
    }
    Store::Entry& write = transaction.writes.emplace_back(Store::Entry{key_of(job), std::nullopt});
    if (const auto found = record_table_.entries().find(job); found != record_table_.entries().end()) {
      JobRecord& record = stored.records.emplace_back(found->second.record());
      if (record.is_opened() && !found->second.stored.is_opened()) record.ordinal = ++ordinal;
      if (record.ended && !found->second.stored.ended) record.conclude();
      write.value = encode_stored_record(record);
      bytes += write.value->size();
    } else {
      stored.deleted.push_back(job);
    }
  }
  context_.store.commit(std::move(transaction),
                        lifetime_.guard([this, view = context_.view()](Result<bool> made) {
                          if (made == fail(Store::full)) listeners_.fullness(true);
                          const bool is_made = made.value_or(false);
                          if (is_made) on_written();
                          if (view != context_.view()) return compare_stamps();
                          activity_ = is_made ? Activity::idle : Activity::pausing;
                          if (!is_made) return pause_timer_.set(made ? retry_delay / 10 : retry_delay);
                          write();
                        }));
}

void Archive::on_written() {
  const Stored stored = *std::exchange(last_write_, std::nullopt);
  for (const JobRecord& record : stored.records) unreadable_.erase(record.id);
  context_.tell_coordinators(stored);
  follow(stored);
}

}  // namespace vproc::ledger
