// Walks as `walk_at_once` does, but goes to each folder on the machine's own disks only once in an epoch. A
// name in it then costs one system call. It is for one thread, which may be kept waiting.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <tuple>

#include "files/shared_paths.h"
#include "files/walk.h"

namespace vproc::files {

class WalkMemo {
 public:
  OrErrno<Reached> walk(SharedPaths& shared, const Route& route);

 private:
  // A relative path's start, by its mount and inode, or else the thread. Then the path up to its last name.
  using Key = std::tuple<std::uint64_t, std::uint64_t, std::string>;

  const Reached* folder_of(SharedPaths& shared, const Route& route, std::size_t length);

  absl::flat_hash_map<Key, std::optional<Reached>>
      folders_;                                // Empty for those that must be walked each time.
  std::pair<Epoch, std::uint64_t> made_in_{};  // With the count of changes of shape.
  Instant good_until_;
};

}  // namespace vproc::files
