#include "daemon/own_folders.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "spawner/job_view.h"

namespace vproc {
namespace {

namespace fs = std::filesystem;
using spawner::OwnFolder;

constexpr Duration sweep_period = 2s;
constexpr off_t size_of_empty_folder = 40;  // On tmpfs.

bool is_roots_folder(const std::string& path) {
  struct stat found {};
  return lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == 0;
}

void sweep_store(const std::string& store, const std::set<JobId>& ended, std::set<JobId>& kept) {
  if (!is_roots_folder(store)) return;
  std::error_code error, ignored;
  for (fs::directory_iterator entry(store, error), end; !error && entry != end; entry.increment(error)) {
    const std::optional<JobId> job = spawner::job_of_folder(entry->path().filename());
    const os::Fd folder(open(entry->path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    struct stat found {};
    // Another node may have removed it since the open, and an agent made a new one.
    if (!job || flock(folder.get(), LOCK_EX | LOCK_NB) != 0 || fstat(folder.get(), &found) != 0 ||
        found.st_nlink == 0)
      continue;
    const fs::path files = entry->path() / OwnFolder::files;
    if (ended.contains(*job)) fs::remove_all(files, ignored);
    fs::remove(files, ignored);
    if (!fs::remove(entry->path(), ignored)) kept.insert(*job);
  }
}

}  // namespace

OwnFolders::OwnFolders(Timers& timers, Ledger& ledger, std::string cluster)
    : ledger_(ledger), cluster_(std::move(cluster)), timer_(timers, [this] { sweep(); }) {
  timer_.set(sweep_period);
}

bool OwnFolders::may_have_shared_memory(JobId job) const {
  const std::string path =
      spawner::own_shared_memory.of_job(cluster_, job).append("/").append(OwnFolder::files);
  if (!is_roots_folder(spawner::own_shared_memory.of_cluster(cluster_))) return false;
  struct stat folder {};
  return stat(path.c_str(), &folder) == 0 ? folder.st_size != size_of_empty_folder : errno != ENOENT;
}

// The work is another thread's, since a disk may be slow and a folder large.
void OwnFolders::sweep() {
  timer_.set(sweep_period);
  if (sweeping_.valid()) {
    if (sweeping_.wait_for(0s) != std::future_status::ready) return;
    for (const JobId job : sweeping_.get()) {
      if (ended_.contains(job) || !awaited_.insert(job).second) continue;
      ledger_.await_end(job, lifetime_.guard([this, job](const Result<JobRecord>& record) {
        awaited_.erase(job);
        if (record || record.error() == Error::no_such_process) ended_.insert(job);
      }));
    }
  }
  std::packaged_task<std::set<JobId>()> task([cluster = cluster_, ended = std::exchange(ended_, {})] {
    std::set<JobId> kept;
    for (const OwnFolder& kind : {spawner::own_shared_memory, spawner::own_disk})
      sweep_store(kind.of_cluster(cluster), ended, kept);
    return kept;
  });
  std::future<std::set<JobId>> result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    sweeping_ = std::move(result);
  } catch (const std::system_error&) {  // The machine is out of threads. The next sweep finds the same.
  }
}

}  // namespace vproc
