#include "native/trace/mounts.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

constexpr std::array own_types{"ext2",  "ext3",     "ext4",  "xfs",      "btrfs",    "zfs",
                               "f2fs",  "bcachefs", "jfs",   "reiserfs", "vfat",     "exfat",
                               "ntfs3", "tmpfs",    "ramfs", "rootfs",   "devtmpfs", "squashfs",
                               "erofs", "iso9660",  "proc",  "sysfs"};
// Others count their way through a list: overlays, most FUSE servers, and tmpfs before Linux 6.6.
constexpr std::array types_with_lasting_offsets{"ext2", "ext3", "ext4", "xfs",    "btrfs", "zfs",
                                                "nfs",  "nfs4", "ceph", "lustre", "gpfs"};

}  // namespace

// A container's root is an overlay of its own.
bool Mount::is_served() const {
  return std::ranges::count(own_types, type) == 0 && (type != "overlay" || path != "/");
}

bool Mount::keeps_offsets_in_folders() const {
  return std::ranges::count(types_with_lasting_offsets, type) != 0;
}

// "36 35 0:52 /shows /mnt/shows rw,noatime shared:1 - nfs4 server:/shows rw"
std::vector<Mount> mounts_of(pid_t tid) {
  const std::string text = procfs::read(tid, "mountinfo");
  std::vector<Mount> mounts;
  for (const std::string_view line : procfs::split(text, '\n')) {
    const std::vector<std::string_view> words = procfs::split(line, ' ');
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 6 || words.end() - dash < 2) return {};
    mounts.push_back({.id = procfs::field(words[0], ""),
                      .device = makedev(procfs::field(words[2], ""), procfs::field(words[2], ":")),
                      .root = std::string(words[3]),
                      .path = std::string(words[4]),
                      .type = std::string(dash[1])});
  }
  return mounts;
}

}  // namespace vproc::native
