// Programs at a file's home read it through the kernel, unseen. For a file that another node would inherit,
// this tells the daemon of such reads ahead of whatever the programs do next.
#pragma once

#include <map>
#include <optional>

#include "agent/channel.h"

namespace vproc::native {

class OffsetWatch {
 public:
  explicit OffsetWatch(agent::Channel& channel);
  void look();  // Before each message to the daemon.

 private:
  agent::Channel& channel_;
  // The offset of each of our descriptors that is watched.
  std::map<int, std::optional<std::uint64_t>> told_;
};

}  // namespace vproc::native
