// vsh stands in for a few of the system's programs, so that they need no real process. One of the same name
// that comes earlier on PATH is the user's own, and is run like any other.
#pragma once

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace vproc {

inline constexpr std::array system_tools{"sleep", "setsid"};

// The start of PATH, up to the first of the system's folders. Each folder in it but the last of PATH ends in
// a colon.
inline std::string_view before_systems(std::string_view path) {
  for (std::size_t start = 0, end = 0; end != path.npos; start = end + 1) {
    end = path.find(':', start);
    const std::string_view folder = path.substr(start, end - start);
    if (folder == "/usr/bin" || folder == "/bin") return path.substr(0, start);
  }
  return path;
}

// Later folders do not matter, and the daemon adds one for `need`.
inline std::uint64_t digest_of_path(std::string_view path) {
  return std::hash<std::string_view>{}(before_systems(path));
}

inline std::vector<std::string> folders_before_systems(std::string_view path) {
  const std::string_view start = before_systems(path);
  std::vector<std::string> folders = absl::StrSplit(std::string(start), ':');
  if (start.size() != path.size()) folders.pop_back();
  return folders;
}

}  // namespace vproc
