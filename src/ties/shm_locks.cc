#include "ties/shm_locks.h"

#include <fmt/core.h>
#include <sys/stat.h>

namespace vproc::ties {
namespace {

constexpr Duration pause_between_looks = 20ms;
constexpr std::uint64_t largest_lock = 64;  // It may say who holds it.
constexpr std::size_t bytes_per_suspect = 1024;

}  // namespace

ShmLocks::ShmLocks(Roster& roster, Timers& timers, Kernel& kernel, FileSystem& files, Listeners& listeners)
    : roster_(roster), kernel_(kernel), files_(files), listeners_(listeners), timer_(timers, [this] {
        look();
      }) {}

// A folder with anything in it is no lock by itself. If that is only its holder's name, then the file is.
void ShmLocks::on_made(const Vproc& maker, const std::string& path) {
  const Job& job = maker.job();
  if (const auto folder = suspects_.find({job.id, std::string(folder_of(path))}); folder != suspects_.end())
    folder->second.has_data = true;
  const Key key{job.id, path};
  if (roster_.machines().count() == 1 || suspects_.contains(key) || maker.memory().is_full()) return;
  suspects_[key] = {job, kernel_.expect_notice(job.id),
                    Charge(&maker.memory(), bytes_per_suspect + path.size())};
  listeners_.claim_name(maker, path, std::bind_front(&ShmLocks::on_met, this, key));
}

void ShmLocks::on_met(const Key& key, NodeId other) {
  if (other == no_node) return conclude(key, /*is_lock=*/false);
  suspects_.at(key).stage = Stage::shared;
  timer_.set(0s);
}

void ShmLocks::look() {
  std::vector<Key> due;
  for (auto& [key, suspect] : suspects_) {
    if (suspect.stage != Stage::shared) continue;
    suspect.stage = Stage::being_looked_at;
    due.push_back(key);
  }
  for (const Key& key : due) {
    const FileCallback<bool> seen = lifetime_.guard(std::bind_front(&ShmLocks::on_seen, this, key));
    const auto found = [this, key, seen](const OrErrno<FileStatus>& file) {
      if (!file || !S_ISDIR(file->mode))
        return seen(file.map(
            [](const FileStatus& status) { return S_ISREG(status.mode) && status.size > largest_lock; }));
      files_.list(suspects_.at(key).job, key.second, [seen](const OrErrno<std::vector<std::string>>& names) {
        seen(names.map([](const auto& all) { return !all.empty(); }));
      });
    };
    files_.stat(suspects_.at(key).job, key.second, false, lifetime_.guard(found));
  }
}

// Whether it is a lock is known only once it has gone, or the job has left.
void ShmLocks::on_seen(const Key& key, const OrErrno<bool>& has_data) {
  Suspect& suspect = suspects_.at(key);
  if (suspect.has_data || has_data.value_or(false)) return conclude(key, /*is_lock=*/false);
  if (!has_data || !kernel_.has_processes(key.first)) return conclude(key, /*is_lock=*/true);
  suspect.stage = Stage::shared;
  timer_.set_within(pause_between_looks);
}

void ShmLocks::conclude(const Key& key, bool is_lock) {
  const auto ended = suspects_.extract(key);
  if (is_lock)
    kernel_.add_notice(
        key.first,
        {fmt::format("{} was made on two machines at once and held no data, so it seems to be a lock, but "
                     "each machine has its own /dev/shm: put it in $TMPDIR",
                     key.second)});
  ended.mapped().let_job_end();
}

}  // namespace vproc::ties
