// What two daemons say as they pass a moving process's memory from one agent to the other.
#pragma once

#include "native/bridge/messages.h"

namespace vproc::stand_in {

struct WantChunk {
  static constexpr std::string_view name = "native.WantChunk";
  JobId job;
  bridge::Key original = 0, copy = 0;
  std::uint64_t freezes = 0, offset = 0;
};

struct Chunk {
  static constexpr std::string_view name = "native.Chunk";
  JobId job;
  bridge::Key copy = 0;
  std::string_view bytes;
};

}  // namespace vproc::stand_in
