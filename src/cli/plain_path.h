#pragma once

#include <unistd.h>

#include <cstdlib>

#include "base/system_tools.h"

namespace vproc::cli {

// The digest of PATH, or 0 if that leads to one of the user's own tools, or might from another directory.
inline std::uint64_t plain_path() {
  const char* path = std::getenv("PATH");
  if (path == nullptr) return 0;
  const bool is_plain = std::ranges::none_of(folders_before_systems(path), [](const std::string& folder) {
    const auto is_there = [&](const char* tool) { return access((folder + '/' + tool).c_str(), X_OK) == 0; };
    return !folder.starts_with('/') || std::ranges::any_of(system_tools, is_there);
  });
  return is_plain ? digest_of_path(path) : 0;
}

}  // namespace vproc::cli
