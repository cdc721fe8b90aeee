#include "jobs/receipts.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr std::size_t most_jobs_remembered = 64;

}  // namespace

Receipts::Receipts(Kernel& kernel, Ledger& ledger, FileSystem& files)
    : ledger_(ledger), files_(files), outcomes_(kernel, files) {
  outcomes_.hooks() = {.keep_output = std::bind_front(&Receipts::keep_output, this),
                       .left_loose = std::bind_front(&Receipts::remove_at_end, this)};
  ledger.on_expired([this](const JobRecord& job) {
    if (!job.receipts || job.successor) return;
    expired_.emplace_back(job.owner_of(*job.receipts), job.receipts->path);
    if (expired_.size() == 1) remove_next();
  });
}

void Receipts::keep_output(JobId job, std::function<void()> kept) {
  if (std::ranges::count(with_lasting_output_, job) != 0) return kept();
  const auto stored = [this, job, kept = std::move(kept)] {
    if (std::ranges::count(with_lasting_output_, job) == 0) with_lasting_output_.push_back(job);
    if (with_lasting_output_.size() > most_jobs_remembered) with_lasting_output_.pop_front();
    kept();
  };
  ledger_.amend({.id = job, .has_lasting_output = true}, lifetime_.guard(stored));
}

void Receipts::remove_at_end(const Job& job, const local::Checkpoint& folder) {
  const bool is_awaited = loose_.contains(job.id);
  loose_[job.id].insert(folder.path);
  if (is_awaited) return;
  const auto ended = [this, job](const Result<JobRecord>& record) {
    const auto folders = loose_.extract(job.id);
    if (!record) return;
    for (const std::string& path : folders.mapped())
      files_.tend(job, local::Checkpoint{.path = path, .step = local::Checkpoint::Step::remove},
                  [](const auto&) {});
  };
  ledger_.await_end(job.id, lifetime_.guard(ended), Urgency::lazy);
}

// One at a time, since each acts as another user. Every coordinator does it, so no one failure leaves a
// folder.
void Receipts::remove_next() {
  const auto& [owner, folder] = expired_.front();
  files_.tend(owner, local::Remove{.path = folder, .inode = 0}, lifetime_.guard([this](const auto&) {
    expired_.pop_front();
    if (!expired_.empty()) remove_next();
  }));
}

}  // namespace vproc
