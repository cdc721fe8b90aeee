// Carries out the matcher's orders to evict needs here, and tells it of those that stay.
#pragma once

#include <map>

#include "room/evictions.h"

namespace vproc::room {

class Preemptions {
 public:
  // Takes Evictions::on_refused.
  Preemptions(Timers& timers, Post& post, Liaison& liaison, const Holds& holds, Evictions& evictions);

  std::size_t size() const { return asks_left_.size(); }

 private:
  void press();
  void spare(HoldId id);

  Timers& timers_;
  Liaison& liaison_;
  const Holds& holds_;
  Evictions& evictions_;
  std::map<HoldId, int> asks_left_;  // A hold is here until it has gone, or has been spared.
  Timer timer_;
};

}  // namespace vproc::room
