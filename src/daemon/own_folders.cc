#include "daemon/own_folders.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/job_names.h"
#include "os/empty_folder.h"
#include "os/own_folder.h"
#include "spawner/job_view.h"

namespace vproc {
namespace {

namespace fs = std::filesystem;
using spawner::OwnFolder;

constexpr off_t size_of_empty_folder = 40;  // On tmpfs.

bool is_roots_folder(const std::string& path) {
  struct stat found {};
  return lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == 0;
}

void sweep_store(const std::string& store, const std::set<JobId>& ended, std::set<JobId>& kept) {
  const OrErrno<os::Fd> opened = os::open_folder_of({0}, store);
  if (!opened) return;
  std::error_code error, ignored;
  for (fs::directory_iterator entry(os::path_through(*opened), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::optional<JobId> job = job_named(entry->path().filename().native());
    const os::Fd folder(open(entry->path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    struct stat found {};
    // Another node may have removed it since the open, and an agent made a new one.
    if (!job || flock(folder.get(), LOCK_EX | LOCK_NB) != 0 || fstat(folder.get(), &found) != 0 ||
        found.st_nlink == 0)
      continue;
    const fs::path files = entry->path() / OwnFolder::files;
    if (ended.contains(*job)) os::remove_tree(folder.get(), std::string(OwnFolder::files));
    fs::remove(files, ignored);
    if (!fs::remove(entry->path(), ignored)) kept.insert(*job);
  }
}

// Gives the jobs whose folders no agent holds, and are not empty.
std::set<JobId> sweep(const std::string& cluster, const std::set<JobId>& ended) {
  std::set<JobId> kept;
  for (const OwnFolder& kind : {spawner::own_shared_memory, spawner::own_disk})
    sweep_store(kind.of_cluster(cluster), ended, kept);
  return kept;
}

}  // namespace

OwnFolders::OwnFolders(Timers& timers, Ledger& ledger, std::string cluster)
    : cluster_(std::move(cluster)),
      sweeper_(
          timers, ledger, [] { return true; }, std::bind_front(sweep, cluster_)) {}

bool OwnFolders::may_have_shared_memory(JobId job) const {
  const std::string path =
      spawner::own_shared_memory.of_job(cluster_, job).append("/").append(OwnFolder::files);
  if (!is_roots_folder(spawner::own_shared_memory.of_cluster(cluster_))) return false;
  struct stat folder {};
  return stat(path.c_str(), &folder) == 0 ? folder.st_size != size_of_empty_folder : errno != ENOENT;
}

}  // namespace vproc
