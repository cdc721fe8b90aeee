// What a machine finds at the path of a shared folder.
#pragma once

#include <cstdint>
#include <string>

namespace vproc::mounts {

struct FolderSighting {
  static constexpr const char* marker_name = ".vp-shared";
  static constexpr std::size_t longest_marker = 32;

  std::string path;  // With no links.
  std::uint64_t inode = 0;
  std::string marker;  // What that file has in it. Empty if there is none.
  std::string origin;  // A digest of what its server calls it, which no user can change.
  bool is_served = false;
  bool is_automounter = false;
  bool is_open_to_all = false;  // So a daemon whose root is squashed can read the marker.
  bool is_writable_by_all = false;
  bool is_sticky = false;
  bool is_bare = false;  // It is on the machine's own disk, and empty.
  bool operator==(const FolderSighting&) const = default;

  static bool is_well_formed(std::string_view marker) {
    return !marker.empty() && marker.size() <= longest_marker &&
           marker.find_first_not_of("0123456789abcdef") == marker.npos;
  }
};

}  // namespace vproc::mounts
