#include "membership/loop_watch.h"

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

constexpr Duration between_looks = 250ms;
constexpr Duration longest_gap = 600ms;  // Above a heartbeat's. In a longer one the watcher was stopped too.

}  // namespace

bool LoopWatch::is_hung(Instant now, std::uint64_t steps, int nodes_per_core) {
  if (steps != step_.number) step_ = {steps, now};
  if (now - step_.seen_at >= between_looks) {
    const Duration gap = std::min(now - std::exchange(step_.seen_at, now), longest_gap);
    const Effort effort = look_();
    const Duration ran = effort.processor_time - step_.processor_time.value_or(effort.processor_time - gap);
    step_.processor_time = effort.processor_time;
    step_.spent += effort.is_runnable || nodes_per_core > most_nodes_per_core ? ran : gap;
    step_.lasted += gap;
  }
  return step_.spent >= longest_step || step_.lasted >= longest_starvation;
}

}  // namespace vproc
