// Where an open file is now. This never waits for a file server.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/errnos.h"
#include "os/mountinfo.h"

namespace vproc::files {

// ENODEV if its mount has been detached, since the kernel then gives its path from the top of that mount.
inline OrErrno<std::string> present_path_of(int fd, std::string_view expected) {
  std::error_code error;
  std::string path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), error);
  if (error) return tl::unexpected(error.value());
  if (expected.ends_with("/.")) expected.remove_suffix(2);
  if (path == expected) return path;  // The list of mounts may be long.
  std::string word;
  std::uint64_t mount = 0;
  for (std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd)); info >> word;) {
    if (word == "mnt_id:") info >> mount;
  }
  const os::Mounts all = os::read_mounts().value_or(os::Mounts());
  // Under chroot, the mount that holds the root is not listed.
  if (std::ranges::count(all, mount, &mounts::Mount::id) != 0 ||
      std::ranges::count(all, "/", &mounts::Mount::path) == 0)
    return path;
  return tl::unexpected(ENODEV);
}

}  // namespace vproc::files
