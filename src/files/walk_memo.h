// Walks as `walk_at_once` does, but goes to each folder on the machine's own disks only once in an epoch. A
// name in it then costs one system call, and another shows that the path still leads there. It is for one
// thread, which may be kept waiting.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <utility>

#include "files/shared_paths.h"
#include "files/walk.h"

namespace vproc::files {

class WalkMemo {
 public:
  OrErrno<Reached> walk(SharedPaths& shared, const Route& route);

 private:
  using Start = std::pair<std::uint64_t, std::uint64_t>;  // The mount and inode at which a path begins.

  void forget_if_stale(const SharedPaths& shared);
  std::optional<Start> start_of(const Route& route);
  const Reached* folder_of(SharedPaths& shared, const Route& route, Start start, std::size_t length);

  // By the path up to a slash. A folder may be missing, and is empty if it must be walked each time.
  absl::flat_hash_map<std::pair<Start, std::string>, std::optional<Reached>> folders_;
  absl::flat_hash_map<pid_t, std::optional<Start>> roots_;  // By thread.
  std::pair<Epoch, std::uint64_t> made_in_{};               // With the count of changes of shape.
  Instant good_until_;
};

}  // namespace vproc::files
