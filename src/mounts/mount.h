// A mount, as /proc/PID/mountinfo lists it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace vproc::mounts {

struct Mount {
  std::uint64_t id = 0, parent = 0, device = 0;
  std::string root;  // The folder of its file system that it shows.
  std::string path;
  std::string type, source;
  std::vector<std::string> options;  // Of its file system, such as "vers=4.2".
  bool is_shared = false;            // The kernel passes the mounts that are made on it to other namespaces.

  bool has_option(std::string_view option) const;
  bool is_fuse() const { return type == "fuse" || type.starts_with("fuse."); }
  // Whether other machines may have the very same files. Any type that we do not know is taken to be so.
  bool is_served() const;
  // Whether a folder's offset means the same entry to a new opening, though entries have come and gone.
  bool keeps_offsets_in_folders() const;
};

// A mount comes after those that it covers. Empty if the text is damaged.
std::vector<Mount> parse_mountinfo(std::string_view text);

// By its name alone, which must have no links. Null if none does.
const Mount* mount_holding(std::string_view path, const std::vector<Mount>& all);

// The outermost autofs mount above the path, by its name alone. Null if there is none.
const Mount* automounter_of(std::string_view path, const std::vector<Mount>& all);

// Of an open or mapped file, by the path that /proc gives it. NFS and libfuse keep a removed file under a
// hidden name, which goes with its last close on this machine.
bool is_removed(std::string_view path);

// Both are absolute, and have no ".", ".." or final slash.
bool is_at_or_below(std::string_view path, std::string_view folder);
bool is_kernels(std::string_view path);  // At or below /proc, /sys or /dev.

}  // namespace vproc::mounts
