// Where an open file is now. This never waits for a file server.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "base/errnos.h"

namespace vproc::files {

// ENODEV if its mount has been detached, since the kernel then gives its path from the top of that mount.
inline OrErrno<std::string> present_path_of(int fd, std::string_view expected) {
  std::error_code error;
  std::string path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), error);
  if (error) return tl::unexpected(error.value());
  if (expected.ends_with("/.")) expected.remove_suffix(2);
  if (path == expected) return path;  // The list of mounts may be long.
  std::string word, mount;
  for (std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd)); info >> word;) {
    if (word == "mnt_id:") info >> mount;
  }
  bool has_root = false;  // Under chroot, the mount that holds the root is not listed.
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string id, top; mounts >> id >> word >> word >> word >> top && std::getline(mounts, word);) {
    if (id == mount) return path;
    has_root |= top == "/";
  }
  if (!has_root) return path;
  return tl::unexpected(ENODEV);
}

}  // namespace vproc::files
