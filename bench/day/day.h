// A farm's day in the simulator: forty users keep uneven shots waiting, on nodes of 16, 32 and 64 cores.
// Every frame is a real `need ... sleep` in the real shell. docs/internals/matcher.md says what is measured.
#pragma once

#include "sim/farm/farm.h"

namespace vproc::bench {

struct DayOptions {
  int nodes = 40;
  double frame = 20;    // The median length of an ordinary frame, in seconds.
  double frames = 130;  // The length of the day, in those. The first 30 are not measured.
  double memory =
      1;  // Scales what frames ask for. At 1 that is about 0.9 of the nodes' memory for each core.
  double licences = 0;      // For each node. If there are any, half of the shots want one for each frame.
  double backlog = 10;      // About how many times the farm the waiting work would fill.
  bool wide_users = false;  // Four users have only frames of 32 cores, besides a twentieth of all shots.
  bool moves = true;
  // Thirty users are in one account and ten in another, of the same weight. Half of the shots allow eviction.
  // Every ten median frames a job at priority 50 wants a tenth of the farm.
  bool is_steered = false;
  std::uint64_t seed = 1;
};

// Prints one line of NAME=VALUE.
void run_day(const DayOptions& options);

}  // namespace vproc::bench
