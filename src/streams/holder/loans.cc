#include "streams/holder/loans.h"

#include <algorithm>

namespace vproc::streams {
namespace {

constexpr Duration loan_life = 10ms;
constexpr std::size_t least_loan = 2 << 10;
constexpr std::uint32_t reads_in_a_fast = 64;

}  // namespace

Loans::Loans(Timers& timers, Queues& queues)
    : timers_(timers), queues_(queues), timer_(timers, [this] { expire(); }) {}

Loans::Key Loans::key_of(JobId job, const Source& source) {
  return {job, source != nullptr ? source->reference.end.stream : StreamId{}};
}

const Loans::Reader* Loans::find(JobId job, const Source& source) const {
  const auto reader = readers_.find(key_of(job, source));
  return reader != readers_.end() && reader->second.has_loan ? &reader->second : nullptr;
}

bool Loans::can_serve(JobId job, const Source& source, const Read& read) const {
  const std::string_view left = find(job, source)->bytes.view();
  return left.size() >= read.limit || (read.until == Until::newline && left.find('\n') != left.npos);
}

Loans::Taken Loans::take(JobId job, const Source& source, Pid reader, const Read& read) {
  Reader& loan = readers_.at(key_of(job, source));
  Taken taken{loan.bytes.take(read.limit, read.until)};
  loan.taken += taken.data.size();
  if (source != nullptr) loan.takers.insert(reader);
  if (!loan.is_exclusive) taken.debt = queues_.add_reading(job, reader, source, taken.data.size());
  if (!loan.bytes.empty()) return taken;
  const Debt ended = end(job, source);
  if (source != nullptr) taken.debt = ended;  // Its next read would only be told to wait.
  return taken;
}

std::uint32_t Loans::appetite(JobId job, const Source& source) {
  const auto [found, is_first] = readers_.try_emplace(key_of(job, source));
  Reader& reader = found->second;
  if (!reader.has_loan) reader.since = timers_.now();
  timer_.set_within(loan_life);
  if (reader.fasting != 0) {
    --reader.fasting;
    return 0;
  }
  return is_first ? 0 : std::clamp(8 * reader.taken, least_loan, chunk_size);
}

void Loans::accept(JobId job, const Source& source, std::string_view bytes, bool is_exclusive) {
  Reader& reader = readers_[key_of(job, source)];
  is_exclusive = is_exclusive && !source->has_been_exported;
  reader = {.has_loan = true, .source = source, .is_exclusive = is_exclusive, .since = timers_.now()};
  reader.bytes.push(bytes);
  timer_.set_within(loan_life);
}

void Loans::share(const Source& source) {
  if (std::exchange(source->has_been_exported, true) || !source->has_asked_for_loan) return;
  const JobId job = source->reference.job;
  std::uint64_t untold = 0;
  if (has_loan(job, source) && !is_shared(job, source)) {
    Reader& loan = readers_.at(key_of(job, source));
    loan.is_exclusive = false;
    untold = loan.taken;
  } else if (source->unanswered.empty() && queues_.end_of(job) == 0) {
    return;  // No loan is on its way here, and no count is on its way back.
  }
  queues_.share_loan(job, source, untold);
}

Debt Loans::end(const Key& key) {
  const auto found = readers_.find(key);
  if (found == readers_.end() || !found->second.has_loan) return 0;
  const Reader ended = std::move(found->second);
  const bool was_useless = ended.source != nullptr && ended.taken == 0;
  found->second = {
      .taken = ended.taken, .fasting = was_useless ? reads_in_a_fast : 0, .since = timers_.now()};
  return queues_.end_loan(key.first, ended.source, ended.is_exclusive ? ended.taken : 0);
}

Debt Loans::end_all(JobId job, const std::function<bool(const Reader&)>& is_due) {
  Debt debt = 0;
  for (auto each = readers_.lower_bound({job, {}}); each != readers_.end() && each->first.first == job;
       ++each) {
    if (each->second.source != nullptr && is_due(each->second)) debt = end(each->first);
  }
  return debt;
}

Debt Loans::end_all_read_by(JobId job, Pid reader) {
  return end_all(job, [reader](const Reader& loan) { return loan.takers.contains(reader); });
}

void Loans::end_all_of_files(JobId job) {
  end_all(job, [](const Reader& loan) { return loan.source->reference.is_file; });
}

void Loans::expire() {
  std::vector<Key> due;
  for (const auto& [key, reader] : readers_) {
    const Duration left = reader.since + loan_life - timers_.now();
    if (left <= 0ns) due.push_back(key);
    timer_.set_within(left > 0ns ? left : loan_life);
  }
  for (const Key& key : due) {
    if (end(key) == 0) readers_.erase(key);
  }
}

}  // namespace vproc::streams
