// Memory that all of one user's agents on a node share, and that outlasts them. The spawner keeps it.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <span>

namespace vproc::os {

using SharedWords = std::span<std::atomic<std::uint64_t>>;

class UsersMemory {
 public:
  // Forks a child that has that user's words, and no other's. They are empty if there is no memory for them.
  int fork_for(std::uint32_t user, SharedWords& words);

 private:
  std::map<std::uint32_t, SharedWords> by_user_;  // No other child inherits these.
};

}  // namespace vproc::os
