#include "os/folder_marker.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "os/file_handle.h"
#include "os/mountinfo.h"

namespace vproc::os {

using mounts::FolderSighting;

namespace {

std::string marker_in(const std::string& folder) { return folder + '/' + FolderSighting::marker_name; }

// Users may be able to put anything in its place.
std::string read_marker(const std::string& folder) {
  const Fd file(open(marker_in(folder).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  std::array<char, FolderSighting::longest_marker + 2> bytes{};
  if (!file || pread(file.get(), bytes.data(), bytes.size() - 1, 0) <= 0) return "";
  const std::string_view text = bytes.data(), line = text.substr(0, text.find('\n'));
  return std::string(FolderSighting::is_well_formed(line) ? line : "");
}

// An NFS handle names the server's file system too. Another kind may mean nothing to other machines.
std::string origin_of(const Fd& folder, std::uint64_t inode, const mounts::Mount& mount) {
  const std::uint64_t handle = mount.type.starts_with("nfs") ? digest_of_handle(folder.get()) : 0;
  return fmt::format("{:x}",
                     handle != 0 ? handle : digest(fmt::format("{} {} {}", mount.type, mount.source, inode)));
}

std::string random_marker() { return fmt::format("{:08x}{:08x}", arc4random(), arc4random()); }

// The marker gets its name only once it is whole. By `link`, only if nobody else has been quicker.
OrErrno<void> write_marker(const std::string& folder, const std::string& marker,
                           int (*give_name)(const char*, const char*)) {
  const std::string draft = fmt::format("{}-{}", marker_in(folder), marker);
  // With fs.protected_regular, O_CREAT in a sticky folder fails for a root that the server squashes.
  if (mknod(draft.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) != 0) return tl::unexpected(errno);
  const Fd file(open(draft.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  const std::string line = marker + '\n';
  const bool is_put = file && write(file.get(), line.data(), line.size()) == std::ssize(line) &&
                      fchmod(file.get(), 0444) == 0 && fsync(file.get()) == 0 &&
                      (give_name(draft.c_str(), marker_in(folder).c_str()) == 0 || errno == EEXIST);
  const int error = errno;
  unlink(draft.c_str());
  return is_put ? OrErrno<void>() : tl::unexpected(error);
}

}  // namespace

OrErrno<FolderSighting> look_at_folder(const std::string& path) {
  const Fd folder(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  struct statx found {};
  // To force it drops the names that the machine remembers as missing.
  if (!folder || statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                       STATX_BASIC_STATS | STATX_MNT_ID, &found) != 0)
    return tl::unexpected(errno);
  const std::string held = fmt::format("/proc/thread-self/fd/{}", folder.get());
  std::error_code error;
  FolderSighting seen{.path = std::filesystem::read_symlink(held, error),
                      .inode = found.stx_ino,
                      .is_open_to_all = (found.stx_mode & S_IXOTH) != 0,
                      .is_writable_by_all = (found.stx_mode & S_IWOTH) != 0,
                      .is_sticky = (found.stx_mode & S_ISVTX) != 0};
  if (error) return tl::unexpected(error.value());
  const OrErrno<Mounts> all = read_mounts("/proc/thread-self/mountinfo");
  if (!all) return tl::unexpected(all.error());
  const auto mount = std::ranges::find(*all, found.stx_mnt_id, &mounts::Mount::id);
  if (mount == all->end()) return tl::unexpected(ESTALE);
  seen.is_served = mount->is_served();
  if (seen.is_served) seen.origin = origin_of(folder, seen.inode, *mount);
  seen.is_automounter = mount->type == "autofs";
  if (!seen.is_automounter) seen.marker = read_marker(held);
  seen.is_bare = !seen.is_served && !seen.is_automounter && std::filesystem::is_empty(held, error);
  return seen;
}

OrErrno<void> put_marker(const std::string& folder, const std::string& marker) {
  return write_marker(folder, marker, link);
}

OrErrno<FolderSighting> mark_folder_anew(const std::string& path) {
  return write_marker(path, random_marker(), rename).and_then([&] { return look_at_folder(path); });
}

OrErrno<FolderSighting> mark_folder(const std::string& path) {
  OrErrno<FolderSighting> seen = look_at_folder(path);
  if (!seen || !seen->marker.empty() || seen->is_automounter || !seen->is_open_to_all) return seen;
  const OrErrno<void> put = put_marker(path, random_marker());
  if (!put && (put.error() == EROFS || put.error() == EACCES || put.error() == EPERM)) return seen;
  return put.and_then([&] { return look_at_folder(path); });
}

}  // namespace vproc::os
