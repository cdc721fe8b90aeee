#include "jobs/ledger/archive.h"

#include "base/invariant.h"
#include "jobs/ledger/stored_record.h"
#include "membership/view_fence.h"

namespace vproc::ledger {
namespace {

constexpr const char* unreadable_folder = "unreadable/";
constexpr const char* last_write_key = "jobs/last-write";
constexpr Duration retry_delay = 200ms;
constexpr std::size_t enough_bytes = 512 << 10;  // For one write. etcd takes 1.5 MiB.

}  // namespace

Archive::Archive(Context& context, RecordTable& record_table, std::size_t rank,
                 std::function<void()> progressed)
    : context_(context),
      record_table_(record_table),
      deference_(static_cast<int>(rank) * retry_delay),
      progressed_(std::move(progressed)),
      write_timer_(context.timers, [this] { write(); }),
      retry_timer_(context.timers, [this] { load(); }) {
  load();
}

void Archive::note_change(JobId job) {
  changed_.insert(job);
  write_timer_.set_within(deference_);
}

void Archive::note_expiry(JobId job) {
  if (deference_ == 0s) note_change(job);
}

bool Archive::note_stored(const JobRecord& record) {
  const bool is_news = record_table_.merge_stored(record);
  if (record_table_.entries().at(record.id).is_stored()) changed_.erase(record.id);
  return is_news;
}

// Another coordinator is writing, so leave it to go on.
void Archive::on(const Stored& stored) {
  for (const JobRecord& record : stored.records) note_stored(record);
  if (changed_.empty()) {
    write_timer_.cancel();
  } else {
    write_timer_.set(deference_);
  }
}

// Only the first coordinator deletes records, so only it can tell one that was lost from one that has
// expired.
void Archive::begin_loading() {
  last_write_.reset();
  if (deference_ != 0s) return;
  for (const auto& [job, entry] : record_table_.entries()) unseen_.insert(unseen_.end(), job);
}

void Archive::load(std::optional<Store::Bookmark> from) {
  if (!from) begin_loading();
  context_.store.read_page({std::string(records_folder), context_.options.page_size, std::move(from)},
                           lifetime_.guard([this](const Result<Store::Page>& page) {
                             if (!page) return retry(retry_delay);
                             take(page->entries);
                             if (page->next) {
                               load(page->next);
                             } else {
                               finish_loading();
                             }
                           }));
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

void Archive::take(const Store::Entries& entries) {
  Stored news{context_.view(), {}};
  for (const auto& [key, value] : entries) {
    if (key == last_write_key) {
      last_write_ = value;
    } else if (const auto record = read(key, value)) {
      if (note_stored(*record) && loaded_) news.records.push_back(*record);  // A write that seemed to fail.
      if (record_table_.entries().at(record->id).stored == *record) unseen_.erase(record->id);
    }
  }
  if (!news.records.empty()) context_.tell_coordinators(news);
}

void Archive::finish_loading() {
  for (const auto& [job, entry] : record_table_.entries()) {
    if (!entry.is_stored()) note_change(job);
  }
  changed_.merge(std::exchange(unseen_, {}));  // In case the store has gone back.
  loaded_ = true;
  busy_ = false;
  if (!write_timer_.is_set()) write();
  progressed_();
}

void Archive::write() {
  if (busy_ || changed_.empty()) return;
  busy_ = true;
  const auto number = encode(decode<std::uint64_t>(last_write_.value_or("")).value_or(0) + 1);
  Store::Transaction transaction{.expected = {view_fence(context_.view()), {last_write_key, last_write_}},
                                 .writes = {{last_write_key, number}}};
  Stored stored{context_.view(), {}};
  std::size_t bytes = 0;
  while (!changed_.empty() && transaction.writes.size() + 2 <= Store::max_writes && bytes < enough_bytes) {
    const JobId job = changed_.extract(changed_.begin()).value();
    if (auto damaged = unreadable_.extract(job)) {
      bytes += damaged.mapped().size();
      transaction.writes.push_back({unreadable_folder + key_of(job), std::move(damaged.mapped())});
    }
    Store::Entry& write = transaction.writes.emplace_back(Store::Entry{key_of(job), std::nullopt});
    if (const auto found = record_table_.entries().find(job); found != record_table_.entries().end()) {
      write.value = encode_stored_record(stored.records.emplace_back(found->second.record()));
      bytes += write.value->size();
    }
  }
  context_.store.commit(std::move(transaction), lifetime_.guard([this, number, stored](Result<bool> made) {
    if (!made || !*made) return retry(made ? retry_delay / 10 : retry_delay);
    last_write_ = number;
    for (const JobRecord& record : stored.records) note_stored(record);
    context_.tell_coordinators(stored);
    busy_ = false;
    write();
    progressed_();
  }));
}

// Loading again shows what became of a write, and what is left to write.
void Archive::retry(Duration delay) {
  RARE("the ledger had to load its records again");
  retry_timer_.set(delay);
}

}  // namespace vproc::ledger
