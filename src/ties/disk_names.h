// What a mapped file is called if it is on a machine's own disk. Two machines that both have such a name have
// two files, though either may be serving its own to a third under that path.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "vproc/ties.h"

namespace vproc::ties {

inline constexpr std::string_view disk_sigil = "disk:";  // No path or FileNumber's name begins so.

inline std::string disk_name_of(const std::string& path) { return std::string(disk_sigil) + path; }
inline bool is_disk_name(std::string_view name) { return name.starts_with(disk_sigil); }
inline std::string path_in(const std::string& name) {
  return is_disk_name(name) ? name.substr(disk_sigil.size()) : name;
}

// All the names under which a mapping is listed. The last is looked for first.
inline std::vector<std::string> names_of_mapping(const Sought& sought) {
  std::vector<std::string> names = sought.names();
  if (is_disk_name(sought.thing.name)) names.insert(names.begin(), path_in(sought.thing.name));
  return names;
}

}  // namespace vproc::ties
