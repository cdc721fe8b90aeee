#include "native/move/file_identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <cstring>
#include <filesystem>

#include "files/digests.h"
#include "native/move/platform.h"

namespace vproc::native {
namespace {

constexpr unsigned wanted = STATX_BASIC_STATS | STATX_MNT_ID | STATX_BTIME;

Duration time_of(const statx_timestamp& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

}  // namespace

// A file server's inode numbers are the same on every machine, but its device numbers are not. A mount's root
// cannot be renamed, and FUSE may not yet have asked for its number.
bool FileIdentity::is(const FileIdentity& other) const {
  if ((mode & S_IFMT) != (other.mode & S_IFMT)) return false;
  if (boot == other.boot && device == other.device && inode == other.inode) return true;
  if (S_ISDIR(mode) && is_served && other.is_served && is_mount_root && other.is_mount_root &&
      mounted_folder == other.mounted_folder)
    return true;
  // Another export, or a later file, may have the same number.
  if (S_ISREG(mode) && born != 0ns && other.born != 0ns && born != other.born) return false;
  return (is_served || other.is_served) && inode == other.inode && owner == other.owner;
}

// Anybody can give a file of their own any size and time, but no other owner.
bool FileIdentity::is_like(const FileIdentity& other) const {
  if (is(other)) return true;
  const bool is_on_same_disk =
      boot == other.boot && device == other.device && mounted_folder == other.mounted_folder;
  if (is_served || other.is_served || is_on_same_disk || owner != other.owner) return false;
  if (S_ISDIR(mode)) return S_ISDIR(other.mode) && (!is_empty_folder || other.is_empty_folder);
  return mode == other.mode && has_version_of(other);
}

bool FileIdentity::has_version_of(const FileIdentity& other) const {
  return size == other.size && (modified == other.modified || (digest != 0 && digest == other.digest));
}

struct statx Identifier::look(std::string_view link) const {
  struct statx found {};
  if (statx(AT_FDCWD, procfs::path(pid_, link).c_str(), AT_STATX_DONT_SYNC, wanted, &found) != 0)
    throw Refusal(fmt::format("its files cannot be looked at ({}): {}", link, std::strerror(errno)));
  return found;
}

const Mount* Identifier::mount_of(const struct statx& found) const {
  const auto by_id = std::ranges::find(mounts_, found.stx_mnt_id, &Mount::id);
  if (by_id != mounts_.end()) return &*by_id;
  // What the agent has opened for the process is on a mount of the agent's namespace.
  const auto by_device =
      std::ranges::find(mounts_, makedev(found.stx_dev_major, found.stx_dev_minor), &Mount::device);
  return by_device != mounts_.end() ? &*by_device : nullptr;
}

FileIdentity Identifier::of(const struct statx& found) const {
  const std::string& boot = Platform::here().boot;
  const Mount* mount = mount_of(found);
  return {.boot = XXH3_64bits(boot.data(), boot.size()),
          .device = makedev(found.stx_dev_major, found.stx_dev_minor),
          .inode = found.stx_ino,
          .mounted_folder = mount != nullptr ? mount->root : "",
          .is_served = mount == nullptr || mount->is_served(),
          .is_mount_root = mount != nullptr && (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0,
          .mode = found.stx_mode,
          .owner = found.stx_uid,
          .size = found.stx_size,
          .modified = time_of(found.stx_mtime),
          .born = (found.stx_mask & STATX_BTIME) != 0 ? time_of(found.stx_btime) : 0ns,
          .digest = files::known_digest(found)};
}

FileIdentity Identifier::behind(std::string_view link) const {
  FileIdentity found = of(look(link));
  if (std::error_code unread; S_ISDIR(found.mode) && !found.is_served)
    found.is_empty_folder = std::filesystem::is_empty(procfs::path(pid_, link), unread);
  return found;
}

bool Identifier::keeps_offset(int folder) const {
  const Mount* mount = mount_of(look(fmt::format("fd/{}", folder)));
  return mount != nullptr && mount->keeps_offsets_in_folders();
}

Address Identifier::add_look(CallTable& table, std::string_view name, int fd, std::string_view path) {
  const struct statx blank {};
  const Address at = table.put(blank);
  table.add(name, SYS_statx, fd, table.put_bytes(path), path.empty() ? AT_EMPTY_PATH : 0, wanted, at);
  return at;
}

void refuse_other_file(std::string_view path) {
  throw Refusal(fmt::format("{} is a different file there", path));
}

}  // namespace vproc::native
