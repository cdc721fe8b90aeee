#include "streams/holder/loans.h"

#include <algorithm>

namespace vproc::streams {
namespace {

constexpr Duration loan_life = 10ms;
constexpr std::size_t least_loan = 2 << 10;

}  // namespace

Loans::Loans(Timers& timers, Queues& queues)
    : timers_(timers), queues_(queues), timer_(timers, [this] { expire(); }) {}

bool Loans::has_loan(JobId job) const {
  const auto reader = readers_.find(job);
  return reader != readers_.end() && reader->second.has_loan;
}

bool Loans::is_used_up(JobId job) const { return readers_.at(job).bytes.empty(); }

std::string Loans::take(JobId job, const Read& read) {
  Reader& reader = readers_.at(job);
  std::string data = reader.bytes.take(read.limit, read.until);
  reader.taken += data.size();
  return data;
}

std::uint32_t Loans::appetite(JobId job) {
  const auto [reader, is_first] = readers_.try_emplace(job);
  if (!reader->second.has_loan) reader->second.since = timers_.now();
  timer_.set_within(loan_life);
  return is_first ? 0 : std::clamp(8 * reader->second.taken, least_loan, chunk_size);
}

void Loans::accept(JobId job, std::string_view bytes) {
  Reader& reader = readers_[job] = {.has_loan = true, .since = timers_.now()};
  reader.bytes.push(bytes);
  timer_.set_within(loan_life);
}

void Loans::end(JobId job) {
  if (!has_loan(job)) return;
  Reader& reader = readers_.at(job);
  reader = {.taken = reader.taken, .since = timers_.now()};
  queues_.end_loan(job);
}

void Loans::expire() {
  std::vector<JobId> due;
  for (const auto& [job, reader] : readers_) {
    const Duration left = reader.since + loan_life - timers_.now();
    if (left <= 0ns) due.push_back(job);
    timer_.set_within(left > 0ns ? left : loan_life);
  }
  for (const JobId job : due) {
    if (has_loan(job)) {
      end(job);
    } else {
      readers_.erase(job);
    }
  }
}

}  // namespace vproc::streams
