#pragma once

#include "room/protocol.h"

namespace vproc::room {

// To the matcher, just before a Waiting of that job. What those attempts hold counts toward its limit.
struct Overlapping {
  static constexpr std::string_view name = "RoomOverlapping";
  JobId job;
  std::vector<JobId> earlier;  // As Job::overlapped.
  Tenure tenure = 0;
};

}  // namespace vproc::room
