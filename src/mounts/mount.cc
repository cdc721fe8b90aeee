#include "mounts/mount.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "base/numbers.h"

namespace vproc::mounts {
namespace {

constexpr std::array own_types{"ext2",  "ext3",     "ext4",     "xfs",      "btrfs",       "zfs",
                               "f2fs",  "bcachefs", "jfs",      "reiserfs", "vfat",        "exfat",
                               "ntfs3", "fuseblk",  "squashfs", "erofs",    "iso9660",     "udf",
                               "tmpfs", "ramfs",    "rootfs",   "devtmpfs", "hugetlbfs",   "proc",
                               "sysfs", "devpts",   "mqueue",   "cgroup",   "cgroup2",     "autofs",
                               "nsfs",  "bpf",      "debugfs",  "tracefs",  "binfmt_misc", "rpc_pipefs"};
// Others count their way through a list: overlays, most FUSE servers, and tmpfs before Linux 6.6.
constexpr std::array types_with_lasting_offsets{"ext2", "ext3", "ext4", "xfs",    "btrfs", "zfs",
                                                "nfs",  "nfs4", "ceph", "lustre", "gpfs"};

// The kernel gives blanks and backslashes in octal.
std::string unescaped(const std::string& word) {
  std::string text;
  return absl::CUnescape(word, &text) ? text : word;
}

}  // namespace

bool Mount::has_option(std::string_view option) const { return std::ranges::count(options, option) != 0; }

// A container's root is an overlay of its own.
bool Mount::is_served() const {
  return std::ranges::count(own_types, type) == 0 && (type != "overlay" || path != "/");
}

bool Mount::keeps_offsets_in_folders() const {
  return std::ranges::count(types_with_lasting_offsets, type) != 0;
}

// "36 35 0:52 /shows /mnt/shows rw,noatime shared:1 - nfs4 server:/shows rw,vers=4.2". A source may be empty.
std::vector<Mount> parse_mountinfo(std::string_view text) {
  std::vector<Mount> mounts;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 6 || words.end() - dash < 4) return {};
    const std::pair<std::string, std::string> device = absl::StrSplit(words[2], ':');
    mounts.push_back({.id = parse_number<std::uint64_t>(words[0]).value_or(0),
                      .parent = parse_number<std::uint64_t>(words[1]).value_or(0),
                      .device = makedev(parse_number<unsigned>(device.first).value_or(0),
                                        parse_number<unsigned>(device.second).value_or(0)),
                      .root = unescaped(words[3]),
                      .path = unescaped(words[4]),
                      .type = dash[1],
                      .source = unescaped(dash[2]),
                      .options = absl::StrSplit(dash[3], ','),
                      .is_shared = std::any_of(words.begin() + 6, dash, [](const std::string& word) {
                        return word.starts_with("shared:");
                      })});
  }
  return mounts;
}

const Mount* mount_holding(std::string_view path, const std::vector<Mount>& all) {
  const auto holds_it = [&](const Mount& mount) { return is_at_or_below(path, mount.path); };
  const auto mount = std::find_if(all.rbegin(), all.rend(), holds_it);
  return mount != all.rend() ? &*mount : nullptr;
}

const Mount* automounter_of(std::string_view path, const std::vector<Mount>& all) {
  const auto mount = std::ranges::find_if(
      all, [&](const Mount& above) { return above.type == "autofs" && is_at_or_below(path, above.path); });
  return mount != all.end() ? &*mount : nullptr;
}

bool is_removed(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const auto is_hidden = [name](std::string_view start, std::size_t digits) {
    return name.size() == start.size() + digits && name.starts_with(start) &&
           name.find_first_not_of("0123456789abcdef", start.size()) == name.npos;
  };
  return name.ends_with(" (deleted)") || is_hidden(".nfs", 24) || is_hidden(".fuse_hidden", 16);
}

bool is_at_or_below(std::string_view path, std::string_view folder) {
  return !folder.empty() && path.starts_with(folder) &&
         (path.size() == folder.size() || folder == "/" || path[folder.size()] == '/');
}

bool is_kernels(std::string_view path) {
  return is_at_or_below(path, "/proc") || is_at_or_below(path, "/sys") || is_at_or_below(path, "/dev");
}

}  // namespace vproc::mounts
