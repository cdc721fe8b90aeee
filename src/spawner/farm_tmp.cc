#include "spawner/farm_tmp.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/timers.h"
#include "os/folder_marker.h"
#include "os/history_user.h"
#include "os/mountinfo.h"
#include "os/own_folder.h"
#include "spawner/proc_mount.h"
#include "ties/places.h"

namespace vproc::spawner {
namespace {

constexpr Duration patience = 15s, retry_interval = 2s, check_interval = 2s;
constexpr mode_t mode_of_tmp = 01777;

void require(bool has_succeeded, const std::string& what) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), "cannot " + what);
}

mounts::Mount mount_of(const std::string& path) {
  struct statx found {};
  require(statx(AT_FDCWD, (path + "/.").c_str(), 0, STATX_MNT_ID, &found) == 0, "find " + path);
  const os::Mounts all = os::read_mounts("/proc/thread-self/mountinfo").value_or(os::Mounts());
  const auto mount = std::ranges::find(all, found.stx_mnt_id, &mounts::Mount::id);
  if (mount == all.end()) throw std::runtime_error("no mount is listed for " + path);
  return *mount;
}

// A bind mount would share the machine's caches, and a remount succeeds and changes nothing.
void mount_without_caches(const mounts::Mount& nfs) {
  std::vector<std::string> options = nfs.options;
  std::erase_if(options, [](std::string_view option) {
    return option.starts_with("acreg") || option.starts_with("acdir") || option.starts_with("lookupcache=") ||
           option.starts_with("local_lock=") || option == "nocto" || option == "nosharecache" ||
           option == "fsc" || option.starts_with("soft");
  });
  const std::string text = fmt::format("{},hard,noac,lookupcache=none", fmt::join(options, ","));
  require(
      mount(nfs.source.c_str(), nfs.path.c_str(), nfs.type.c_str(), MS_NOSUID | MS_NODEV, text.c_str()) == 0,
      fmt::format("mount {} with noac", nfs.source));
}

// True if that took a mount of our own.
bool make_exact(const std::string& scratch, const mounts::Declarations& declared) {
  const bool is_nfs = mount_of(scratch).type.starts_with("nfs");
  if (is_nfs) mount_without_caches(mount_of(scratch));
  const mounts::Mount mount = mount_of(scratch);
  const mounts::Verdict verdict = judge(mount, declared);
  if (is_nfs && !(mount.has_option("noac") && mount.has_option("lookupcache=none")))
    throw std::runtime_error(fmt::format("{} was mounted without noac or lookupcache=none", mount.source));
  if (verdict.coherence != mounts::Coherence::local && verdict.coherence != mounts::Coherence::exact)
    throw std::runtime_error(
        fmt::format("{} is on {}, which is neither NFS nor `exact`", scratch, mount.type));
  if (verdict.keeps_flocks_local || verdict.keeps_record_locks_local)
    throw std::runtime_error(fmt::format("the mount of {} keeps locks to this machine", scratch));
  return is_nfs;
}

// A file server may give root's files to nobody.
uid_t owner_of_roots_files(const std::string& folder) {
  std::string probe = folder + "/.vp-XXXXXX";
  struct stat made {};
  require(mkdtemp(probe.data()) != nullptr && lstat(probe.c_str(), &made) == 0, "make a folder in " + folder);
  rmdir(probe.c_str());
  return made.st_uid;
}

// Every user may make names in the scratch folder, and whoever owned /tmp could replace anybody's files.
os::Fd provide_folder(const std::string& scratch, const char* name) {
  const std::string path = fmt::format("{}/{}", scratch, name);
  require(mkdir(path.c_str(), mode_of_tmp) == 0 || errno == EEXIST, "make " + path);
  struct stat found {};
  const auto is_roots = [&](const struct stat& status) {
    found = status;
    return found.st_uid == 0 || found.st_uid == owner_of_roots_files(scratch);
  };
  OrErrno<os::Fd> folder = os::open_folder_if(is_roots, path);
  if (!folder && found.st_uid != 0)
    throw std::runtime_error(fmt::format("{} is user {}'s, and must be root's", path, found.st_uid));
  if (!folder)
    throw std::system_error(folder.error() == EEXIST ? ENOTDIR : folder.error(), std::generic_category(),
                            "cannot open " + path);
  require((found.st_mode & ALLPERMS) == mode_of_tmp || fchmodat(folder->get(), ".", mode_of_tmp, 0) == 0,
          "set the mode of " + path);
  return std::move(*folder);
}

// Nothing is made in a folder that has none, since it may be a bare mount point.
mounts::FolderSighting look_at_marked(const std::string& scratch) {
  const OrErrno<mounts::FolderSighting> seen = os::look_at_folder(scratch);
  if (!seen) throw std::system_error(seen.error(), std::generic_category(), "cannot find " + scratch);
  if (seen->marker.empty()) throw std::runtime_error(scratch + " has no marker");
  return *seen;
}

std::pair<std::uint64_t, std::uint64_t> identity_of(const std::string& scratch) {
  struct stat folder {};
  require(stat(scratch.c_str(), &folder) == 0, "find " + scratch);
  return {folder.st_dev, folder.st_ino};
}

// It has a thread to itself, which it takes into the new namespace.
FarmTmp make_namespace(const std::string& scratch, const mounts::Declarations& declared) {
  if (geteuid() != 0)
    throw std::runtime_error(
        "the daemon is not root; a cluster on one machine needs `single_machine = true`");
  require(unshare(CLONE_NEWNS) == 0, "make a mount namespace");
  os::Fd space(open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
  if (!keeps_root(space))
    throw std::runtime_error("the daemon is under chroot, or may not change namespaces");
  if (would_miss_automounts())
    throw std::runtime_error("an autofs mount is private: `mount --make-rshared /`");
  require(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0,
          "part its mounts from the machine's");
  umask(0);
  if (!scratch.empty()) {
    if (ties::is_replaced(scratch) || ties::is_replaced(std::filesystem::weakly_canonical(scratch).native()))
      throw std::runtime_error(fmt::format("they would hide {}: choose another `scratch`", scratch));
  }
  const mounts::FolderSighting seen = scratch.empty() ? mounts::FolderSighting() : look_at_marked(scratch);
  const bool is_remounted = !scratch.empty() && make_exact(scratch, declared);
  for (const auto& [path, name] : ties::farms_places) {
    // This also hides the machine's own while the farm's is being replaced.
    require(mount("vproc", path, "tmpfs", MS_RDONLY, "mode=1777") == 0, fmt::format("mount {}", path));
    if (!scratch.empty()) {
      require(attach(copy_mount(provide_folder(scratch, name).get(), ""), path),
              fmt::format("mount {}", path));
    }
  }
  // A squashed root could not set aside a user's folder of this name later.
  if (struct stat tmp{}; !scratch.empty() && stat("/tmp", &tmp) == 0 && tmp.st_uid != 0) {
    const os::AsHistoryUser owner;
    mkdir((scratch + "/history").c_str(), 0755);
  }
  if (scratch.empty()) return {std::move(space)};
  FarmTmp made{std::move(space), is_remounted, seen, identity_of(scratch)};
  if (look_at_marked(scratch).marker != seen.marker)
    throw std::runtime_error(scratch + " has just been mounted");
  return made;
}

std::future<FarmTmp> attempt(const std::string& scratch, const mounts::Declarations& declared) {
  std::packaged_task<FarmTmp()> task([=] { return make_namespace(scratch, declared); });
  std::future<FarmTmp> made = task.get_future();
  std::thread(std::move(task)).detach();
  return made;
}

bool can_mount(const std::string& scratch, const mounts::Declarations& declared) {
  try {
    attempt(scratch, declared).get();
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// True if it had been removed. It is the oldest file that a cleaner finds there.
bool renew_marker(const std::string& scratch, const FarmTmp& made) {
  const std::string path = fmt::format("{}/{}", scratch, mounts::FolderSighting::marker_name);
  return access(path.c_str(), F_OK) != 0 && errno == ENOENT && identity_of(scratch) == made.identity &&
         os::put_marker(scratch, made.scratch.marker);
}

// Likewise.
bool renew(const ties::FarmsPlace& place, const std::string& scratch, const FarmTmp& made) {
  struct stat found {};
  const bool is_removed =
      stat(place.path, &found) == 0 ? found.st_nlink == 0 : errno == ESTALE || errno == ENOENT;
  if (!is_removed) return false;
  if (identity_of(scratch) != made.identity && look_at_marked(scratch).marker != made.scratch.marker)
    throw std::runtime_error(scratch + " is another folder now");
  const os::Fd fresh = copy_mount(provide_folder(scratch, place.name).get(), "");
  require(fresh && umount2(place.path, MNT_DETACH) == 0 && attach(fresh, place.path),
          fmt::format("mount {}", place.path));
  return true;
}

}  // namespace

tl::expected<FarmTmp, std::string> mount_farm_tmp(const std::string& scratch,
                                                  const mounts::Declarations& declared) {
  try {
    std::future<FarmTmp> made = attempt(scratch, declared);
    if (made.wait_for(patience) == std::future_status::ready) return made.get();
    return tl::unexpected(fmt::format("{} has not answered for {} s", scratch, patience / 1s));
  } catch (const std::runtime_error& error) {
    return tl::unexpected(std::string(error.what()));
  }
}

void keep_farm_tmp(std::shared_ptr<const FarmTmp> made, std::string scratch,
                   std::function<void(const std::string&)> log) {
  std::thread([made = std::move(made), scratch = std::move(scratch), log = std::move(log)] {
    if (unshare(CLONE_FS) != 0 || setns(made->space.get(), CLONE_NEWNS) != 0)
      return log("cannot watch the farm's /tmp: " + std::generic_category().message(errno));
    for (std::string trouble;; std::this_thread::sleep_for(check_interval)) {
      try {
        if (renew_marker(scratch, *made))
          log(fmt::format("the marker of {} was removed, and is made again", scratch));
        for (const ties::FarmsPlace& place : ties::farms_places) {
          if (renew(place, scratch, *made))
            log(fmt::format("{}/{} was removed, and is made again", scratch, place.name));
        }
      } catch (const std::runtime_error& error) {
        if (std::exchange(trouble, error.what()) != error.what()) log("no job can start here: " + trouble);
      }
    }
  }).detach();
}

std::future<void> await_farm_tmp(const std::string& scratch, const mounts::Declarations& declared,
                                 std::function<void(std::chrono::steady_clock::time_point)> on_failure) {
  std::packaged_task<void()> task([=, on_failure = std::move(on_failure)] {
    for (;;) {
      std::this_thread::sleep_for(retry_interval);
      const auto began = std::chrono::steady_clock::now();
      if (can_mount(scratch, declared)) return;
      on_failure(began);
    }
  });
  std::future<void> possible = task.get_future();
  std::thread(std::move(task)).detach();
  return possible;
}

}  // namespace vproc::spawner
