#include "spawner/job_view.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/job_names.h"
#include "os/own_folder.h"
#include "spawner/cover.h"
#include "spawner/proc_mount.h"

namespace vproc::spawner {
namespace {

constexpr int most_tries = 8;

os::Fd provide_folder(const os::Fd& above, const std::string& name) {
  mkdirat(above.get(), name.c_str(), S_IRWXU);
  return os::Fd(openat(above.get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Any user may have taken the name first. What they made is put aside.
OrErrno<os::Fd> provide_roots_folder(const std::string& path) {
  mkdir(path.c_str(), S_IRWXU);
  OrErrno<os::Fd> folder = os::open_folder_of({0}, path);
  if (!folder) rename(path.c_str(), fmt::format("{}.{}", path, arc4random()).c_str());
  return folder;
}

// Gives the lock. A daemon may remove the folder until we have that.
os::Fd provide_own_folder(const OwnFolder& kind, std::string_view cluster, JobId job) {
  for (int tries = 0; tries < most_tries; ++tries) {
    const OrErrno<os::Fd> store = provide_roots_folder(kind.of_cluster(cluster));
    if (!store) continue;
    os::Fd folder = provide_folder(*store, file_name_of(job));
    if (folder && flock(folder.get(), LOCK_SH) == 0 &&
        (mkdirat(folder.get(), OwnFolder::files.data(), 01777) == 0 || errno == EEXIST))
      return folder;
  }
  return {};
}

bool is_full(std::string_view folder) {
  struct statvfs disk {};
  return statvfs(std::string(folder).c_str(), &disk) == 0 &&
         ((disk.f_files != 0 && disk.f_favail == 0) || (disk.f_blocks != 0 && disk.f_bavail == 0));
}

// It has no inode to spare.
os::Fd make_full_disk() {
  const os::Fd plan(fsopen("tmpfs", FSOPEN_CLOEXEC));
  fsconfig(plan.get(), FSCONFIG_SET_STRING, "nr_inodes", "1", 0);
  fsconfig(plan.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return os::Fd(fsmount(plan.get(), FSMOUNT_CLOEXEC, 0));
}

}  // namespace

std::string OwnFolder::of_cluster(std::string_view cluster) const {
  return fmt::format("{}/{}{}", store, ties::job_folders_prefix, cluster);
}

std::string OwnFolder::of_job(std::string_view cluster, JobId job) const {
  return fmt::format("{}/{}", of_cluster(cluster), file_name_of(job));
}

OrErrno<std::vector<os::Fd>> enter_job_view(int farm_tmp, std::string_view cluster, JobId job,
                                            const std::vector<std::string>& covered) {
  const os::Fd machines(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  if (!machines || setns(farm_tmp, CLONE_NEWNS) != 0) return tl::unexpected(errno);
  const os::Fd tmp = copy_mount(AT_FDCWD, "/tmp"), var_tmp = copy_mount(AT_FDCWD, "/var/tmp");
  if (!tmp || !var_tmp || setns(machines.get(), CLONE_NEWNS) != 0 || unshare(CLONE_NEWNS) != 0)
    return tl::unexpected(errno);
  umask(0);
  mkdir(own_disk.place.data(), 0755);
  std::vector<os::Fd> locks;
  for (const OwnFolder& kind : {own_disk, own_shared_memory}) {
    const os::Fd& lock = locks.emplace_back(provide_own_folder(kind, cluster, job));
    if (lock && cover(kind.place, copy_mount(lock.get(), OwnFolder::files.data()))) continue;
    // A full disk costs only `need --local-tmp`. Not even root's may fill the machine's /run instead.
    if (kind.place != own_disk.place) return tl::unexpected(errno);
    if (is_full(kind.store) && cover(kind.place, make_full_disk())) continue;
    if (cover(kind.place, copy_mount(AT_FDCWD, kind.place.data())))
      mount(nullptr, kind.place.data(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr);
  }
  if (!cover("/tmp", tmp) || !cover("/var/tmp", var_tmp) || !cover_local_places(covered) ||
      mount(nullptr, "/", nullptr, MS_REC | MS_SHARED, nullptr) != 0)
    return tl::unexpected(errno);
  return locks;
}

}  // namespace vproc::spawner
