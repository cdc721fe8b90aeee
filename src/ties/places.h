// Which paths are a machine's own. It goes by the text of a path, and follows no link.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace vproc::ties {

inline constexpr std::size_t most_bytes_of_arguments = 6 << 20;  // Linux starts no program with more.

// Without ".", ".." or a final slash. A relative path is left as it is.
std::string normal_path(std::string_view path);

inline std::string_view folder_of(std::string_view path) { return path.substr(0, path.rfind('/')); }
// Whether it is in /run, where programs look for their machine's services, and not for their job's files.
bool is_systems(std::string_view path);
// Whether it is in one of the system's own folders, where most opens are. They have no FIFOs and no user's
// links.
bool is_installed(std::string_view path);

// What is wrong with a setting's normal path, if anything: the end of a sentence that begins with its name.
std::optional<std::string> objection_to_local_place(std::string_view path);
std::optional<std::string> objection_to_scratch(std::string_view path);

struct Places {
  static Places usual();

  std::vector<std::string> local;
  // Patterns, as in the shell. A path ties nobody if any of its names matches one, or if it begins with a
  // match for one that begins with a slash.
  std::vector<std::string> untied;
  std::string scratch;  // Shared, even if it is inside a local place.

  // These take normal paths.
  bool is_local(std::string_view path) const;
  std::string_view place_of(std::string_view path) const;  // The innermost, or empty.
  bool is_untied(std::string_view path) const;
  bool ties(std::string_view path) const { return is_local(path) && !is_untied(path); }
  // Whether it is strictly below a local place, and so may be missing on some machine.
  bool is_inside(std::string_view path) const;

  // The paths that tie among a program's arguments, whole or as in "--out=/tmp/a" and "cat /tmp/a >b".
  std::vector<std::string> named_in(std::span<const std::string> arguments) const;
  // Those that could be paths, and seem shared, made absolute. Of many, only the first in each of a few
  // folders.
  std::vector<std::string> seeming_shared_in(std::span<const std::string> arguments,
                                             std::string_view directory) const;
};

}  // namespace vproc::ties
