// Tells a daemon's loop that hangs from one that is busy or starved. Only the first may cost a node its
// lease.
#pragma once

#include <functional>
#include <optional>

#include "base/timers.h"

namespace vproc {

class LoopWatch {
 public:
  // Spent in one step, running or blocked. A verdict takes 4 s more, so a hang is reported within 10 s.
  static constexpr Duration longest_step = 5s;
  // The same with its waits for a processor, so that a node which never gets one is not waited for without
  // end.
  static constexpr Duration longest_starvation = 60s;

  // More nodes than this for each core starve one another.
  static constexpr int most_nodes_per_core = 8;

  // What the system knows of the loop's thread.
  struct Effort {
    Duration processor_time{};
    bool is_runnable = false;
  };

  explicit LoopWatch(std::function<Effort()> look) : look_(std::move(look)) {}

  // `steps` is any count that the loop raises as it goes. An idle loop must raise it too.
  // Where nodes starve one another, a loop that is blocked counts as starved: it may be waiting for a lock
  // of the kernel's, whose holder is waiting for a processor.
  bool is_hung(Instant now, std::uint64_t steps, int nodes_per_core = 1);

 private:
  struct Step {
    std::uint64_t number = 0;
    Instant seen_at{};
    std::optional<Duration> processor_time;
    Duration spent{}, lasted{};
  };

  std::function<Effort()> look_;
  Step step_;
};

}  // namespace vproc
