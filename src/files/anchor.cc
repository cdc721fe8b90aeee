#include "files/anchor.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "files/folder_name.h"
#include "files/own_mounts.h"
#include "files/present_path.h"
#include "files/sight.h"
#include "files/walk.h"
#include "os/file_handle.h"
#include "os/mountinfo.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using Identity = WorkingFolder::Identity;
using os::digest;
using os::digest_of_handle;

constexpr int folder_flags = O_PATH | O_DIRECTORY | O_CLOEXEC;
// A file server gives every machine the same numbers for its inodes, and each machine another for the device.
constexpr std::uint64_t on_file_server = 1;
constexpr int most_neighbours = 2000;  // That one search looks into.

std::shared_ptr<const os::Mounts> mounts_or_none() {
  return own_mounts().value_or(std::make_shared<const os::Mounts>());
}

// A FUSE program either passes on its server's numbers for inodes, or counts them afresh for each mount, from
// 1 at the top. Gives a volume for the first kind, and 0 in any doubt.
std::uint64_t volume_on_fuse(std::uint64_t mount) {
  constexpr std::array<std::string_view, 3> numbered_by_server{"fuse.glusterfs", "fuse.ceph-fuse",
                                                               "fuse.juicefs"};
  constexpr std::array<std::uint64_t, 5> tops_of_any_disk{0, 1, 2, 128, 256};
  const auto held = mounts_or_none();
  const os::Mounts& all = *held;
  const auto fuse = std::ranges::find(all, mount, &mounts::Mount::id);
  if (fuse == all.end()) return 0;
  if (std::ranges::count(numbered_by_server, fuse->type) != 0) return digest(fuse->type);
  struct statx found {};
  if (fuse->root != "/" || fuse->type.starts_with("fuseblk") ||
      statx(AT_FDCWD, fuse->path.c_str(), 0, STATX_INO | STATX_MNT_ID, &found) != 0 ||
      found.stx_mnt_id != mount || std::ranges::count(tops_of_any_disk, found.stx_ino) != 0)
    return 0;
  return digest(fmt::format("{} {}", fuse->type, found.stx_ino));
}

Identity identity_of(int fd) {
  struct statx found {};
  struct statfs system {};
  if (statx(fd, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found) != 0 || fstatfs(fd, &system) != 0)
    return {};
  const std::uint64_t volume =
      digest(fmt::format("{} {}:{}", boot_id(), found.stx_dev_major, found.stx_dev_minor));
  switch (system.f_type) {
    case NFS_SUPER_MAGIC:
    case CEPH_SUPER_MAGIC: return {on_file_server, found.stx_ino, digest_of_handle(fd)};
    case FUSE_SUPER_MAGIC:
    case PROC_SUPER_MAGIC: return {};
    case OVERLAYFS_SUPER_MAGIC: return {volume, found.stx_ino};  // The first write gives it a new birth.
    default: break;
  }
  if ((found.stx_mask & STATX_BTIME) == 0) return {volume, found.stx_ino, digest_of_handle(fd)};
  return {volume, found.stx_ino, found.stx_btime.tv_sec * 1'000'000'000ULL + found.stx_btime.tv_nsec};
}

// On FUSE a folder has no birth, so its number can tell it from a namesake, but is never searched for.
Identity identity_of_folder(int fd) {
  const Identity usual = identity_of(fd);
  struct statx found {};
  if (usual.volume != 0 || statx(fd, "", AT_EMPTY_PATH, STATX_INO | STATX_MNT_ID, &found) != 0) return usual;
  struct statfs system {};
  if (fstatfs(fd, &system) != 0 || system.f_type != FUSE_SUPER_MAGIC) return usual;
  const std::uint64_t volume = volume_on_fuse(found.stx_mnt_id);
  return volume != 0 ? Identity{volume, found.stx_ino} : usual;
}

// It serves on this machine, while the folder is held open.
Identity number_of(int fd) {
  const auto found = glance(fd);
  if (!found) return {};
  return {makedev(found->stx_dev_major, found->stx_dev_minor), found->stx_ino, digest_of_handle(fd)};
}

// For a folder that has one of the wanted one's own names. Machines may see a file server's handles
// differently, and the server itself sees none.
bool is_likely(const Identity& found, const Identity& wanted) {
  if (wanted.volume == 0 || found.inode != wanted.inode) return false;
  return found.volume == on_file_server || wanted.volume == on_file_server || found.birth == wanted.birth;
}

bool is_certain(const Identity& found, const Identity& wanted) {
  return found.volume == wanted.volume && found.inode == wanted.inode && found.birth == wanted.birth;
}

// Crosses no link, and no mount, whose server might be away.
os::Fd open_below(int folder, const fs::path& path) {
  open_how how{.flags = folder_flags, .resolve = RESOLVE_NO_XDEV | RESOLVE_NO_SYMLINKS};
  return os::Fd(static_cast<int>(syscall(SYS_openat2, folder, path.c_str(), &how, sizeof how)));
}

// Looks where the folder would be if it or one above it had been renamed, or moved into a neighbour.
os::Fd search(const fs::path& path, const Identity& wanted, Identity (*identify)(int) = identity_of) {
  int neighbours = 0;
  fs::path below = ".";
  for (fs::path level = path; level.has_relative_path(); level = level.parent_path()) {
    const std::unique_ptr<DIR, int (*)(DIR*)> parent(opendir(level.parent_path().c_str()), closedir);
    const fs::path renamed = std::exchange(below, level.filename() / below);
    if (parent == nullptr) continue;
    if (identify(dirfd(parent.get())).volume != wanted.volume) break;
    while (const dirent* entry = readdir(parent.get())) {
      const fs::path name = entry->d_name;
      if ((entry->d_type != DT_DIR && entry->d_type != DT_UNKNOWN) || name == "..") continue;
      if (entry->d_ino != wanted.inode && ++neighbours > most_neighbours) continue;
      for (const fs::path& rest : {renamed, below, path.filename()}) {
        os::Fd found = open_below(dirfd(parent.get()), name / rest);
        if (found && is_certain(identify(found.get()), wanted)) return found;
      }
    }
  }
  return {};
}

OrErrno<os::Fd> find(const WorkingFolder& folder, bool may_search) {
  const Identity& wanted = folder.identity;
  os::Fd namesake;
  int error = ESTALE;
  for (const std::string* path : {&folder.path, &folder.logical_path}) {
    os::Fd found(open(path->c_str(), folder_flags));
    if (!found && errno != ENOENT && errno != ENOTDIR) error = errno;
    if (!found) continue;
    if (wanted.volume == 0 || is_likely(identity_of_folder(found.get()), wanted)) return found;
    if (!namesake) namesake = std::move(found);
  }
  if (wanted.volume == 0) return tl::unexpected(error);
  // A standalone vsh is in the folder where it was started, even if no path leads there.
  if (os::Fd own(open(".", folder_flags)); own && is_certain(identity_of_folder(own.get()), wanted))
    return own;
  if (may_search && wanted.birth != 0) {
    if (os::Fd found = search(folder.path, wanted)) return found;
  }
  // Each machine has a folder of its own at a path such as /opt, and its inode says nothing.
  if (namesake && identity_of_folder(namesake.get()).volume != wanted.volume) return namesake;
  return tl::unexpected(error);
}

std::map<std::string, std::string> known_markers;

}  // namespace

void know_markers(std::map<std::string, std::string> markers) { known_markers = std::move(markers); }

// It goes by the device, so that a bind mount's files have the same names.
std::string marker_of_volume(std::string_view path) {
  if (known_markers.empty()) return {};
  const auto held = mounts_or_none();
  const os::Mounts& all = *held;
  const mounts::Mount* own = mounts::mount_holding(path, all);
  for (const auto& [folder, marker] : known_markers) {
    const mounts::Mount* mount = mounts::mount_holding(folder, all);
    if (own != nullptr && own->is_served() && mount != nullptr && mount->device == own->device) return marker;
  }
  return {};
}

LogName name_log(std::string_view path, std::uint64_t inode, const Identity& identity) {
  const auto all = mounts_or_none();
  std::size_t longest = 0;
  std::string type;
  for (const mounts::Mount& mount : *all) {
    const std::string_view top = mount.path;
    if (top.size() < longest || !path.starts_with(top) || !path.substr(top.size()).starts_with('/')) continue;
    longest = top.size();
    type = mount.type;
  }
  // Only markers tell whether two mounts of one FUSE program have the same files. To share a keeper loses no
  // line.
  const std::uint64_t birth = type.starts_with("fuse") ? digest(type + marker_of_volume(path))
                              : identity.volume != 0
                                  ? digest(fmt::format("{} {}", identity.volume, identity.birth))
                                  : 0;
  return {inode, digest(path.substr(0, longest)), birth, digest(path)};
}

// With a final slash, the top of a mount counts as on that mount.
FileNumber number_file(const std::string& path, std::uint64_t inode) {
  return {name_log(path + "/", inode, {}).mount, inode};
}

WorkingFolder::Identity identity_of_file(int fd) { return identity_of_folder(fd); }
std::uint64_t birth_of(int fd) { return identity_of(fd).birth; }

OrErrno<WorkingFolder> identify_folder(int start, const char* path) {
  const os::Fd found(openat(start, path, folder_flags));
  if (!found) return tl::unexpected(errno);
  std::error_code error;
  std::string physical = fs::read_symlink(fmt::format("/proc/self/fd/{}", found.get()), error);
  if (error && (start == AT_FDCWD || *path == '/')) physical = fs::canonical(path, error);  // No /proc.
  if (error) return tl::unexpected(error.value());
  return WorkingFolder{.path = std::move(physical), .identity = identity_of_folder(found.get())};
}

OrErrno<void> renew_name(SharedPaths& shared, int folder) {
  const auto held = glance(folder);
  if (!held || !shared.is_cached(*held, this_process, folder).value_or(true)) return {};
  std::error_code ignored;
  const std::string link = fmt::format("/proc/self/fd/{}", folder);
  std::string path = fs::read_symlink(link, ignored);
  if (path.ends_with(removed_mark)) path.resize(path.size() - removed_mark.size());
  const auto named = walk(shared, {.path = path, .aim = Route::Aim::name});
  if (!named) return tl::unexpected(named.error());
  const SharedPaths::Wait wait(shared, path);
  const os::Fd namesake(open(path.c_str(), folder_flags));
  if (!namesake && errno == EACCES) return {};  // Below a folder that we may not enter, no path can mislead.
  const Identity own = number_of(folder);
  if (is_certain(number_of(namesake.get()), own)) return {};
  struct statx now {};
  const bool is_gone =
      statx(folder, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_NLINK, &now) != 0 || now.stx_nlink == 0;
  if (is_gone && fs::read_symlink(link, ignored).native().ends_with(removed_mark)) return {};
  if (!is_gone && search(path, own, number_of)) return {};
  return tl::unexpected(ESTALE);
}

OrErrno<std::string> Anchor::present_path() {
  const std::scoped_lock lock(mutex_);
  if (!held_) return tl::unexpected(ENOENT);
  return present_path_of(held_.get(), folder_.path);
}

std::vector<std::string> Anchor::paths_to_try() {
  const std::scoped_lock lock(mutex_);
  if (held_) return {};
  return {folder_.path, folder_.logical_path};
}

OrErrno<int> Anchor::descriptor() {
  std::unique_lock lock(mutex_);
  if (held_) return held_.get();
  const bool may_search = !has_searched_;
  lock.unlock();
  OrErrno<os::Fd> found = find(folder_, may_search);
  lock.lock();
  has_searched_ = true;
  if (!held_ && !found) return tl::unexpected(found.error());
  if (!held_) held_ = std::move(*found);
  return held_.get();
}

}  // namespace vproc::files
