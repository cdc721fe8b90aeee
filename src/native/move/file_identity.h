// A copy opens its files by their paths, and a path may have come to mean another file, or mean another on
// that machine. So the source tells what it has open, and the destination compares that with what it has
// opened. Both look at the open object, and never at the path.
#pragma once

#include <sys/stat.h>

#include <string_view>

#include "base/timers.h"
#include "native/trace/injector.h"
#include "native/trace/mounts.h"

namespace vproc::native {

struct FileIdentity {
  std::uint64_t boot = 0;  // A hash that names the running kernel, and so gives `device` a meaning.
  std::uint64_t device = 0, inode = 0;
  std::string mounted_folder;
  bool is_served = false, is_mount_root = false;
  std::uint32_t mode = 0, owner = 0;
  std::uint64_t size = 0;
  Duration modified{}, born{};   // The latter is zero if the file system does not tell.
  bool is_empty_folder = false;  // Of a machine's own, as where a mount is missing.
  std::uint64_t digest = 0;  // If it is known, as it is of a file whose time differs from the job's model's.

  // The very same file or folder.
  bool is(const FileIdentity& other) const;
  // Or else its like on another machine's own disk, which will do for a program that only reads it.
  bool is_like(const FileIdentity& other) const;
  bool has_version_of(const FileIdentity& other) const;
};

// Of one process, whose threads are all stopped. Its methods throw Refusal.
class Identifier {
 public:
  explicit Identifier(pid_t pid) : pid_(pid), mounts_(mounts_of(pid)) {}

  // `link` is "cwd", "exe" or "fd/N". It never waits for a file server.
  FileIdentity behind(std::string_view link) const;
  bool keeps_offset(int folder) const;

  // Has the process itself look at `path`, or at `fd` if that is empty. Gives where `in` will find the
  // result.
  static Address add_look(CallTable& table, std::string_view name, int fd, std::string_view path);
  FileIdentity in(const CallTable& table, Address at) const { return of(table.get<struct statx>(at)); }

 private:
  struct statx look(std::string_view link) const;
  const Mount* mount_of(const struct statx& found) const;
  FileIdentity of(const struct statx& found) const;

  pid_t pid_;
  std::vector<Mount> mounts_;
};

[[noreturn]] void refuse_other_file(std::string_view path);

}  // namespace vproc::native
