#include "daemon/turn_record.h"

#include <fstream>

namespace vproc {
namespace {

constexpr Duration notable_turn = 200us, slow_turn = 5ms;

// Since the daemon started. Zero on a kernel that does not count it.
Duration time_without_a_processor() {
  std::int64_t running = 0, waiting = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running >> waiting;
  return std::chrono::nanoseconds(waiting);
}

}  // namespace

void record_turn(Recorder& recorder, Instant began, Instant ended) {
  if (ended - began >= notable_turn) recorder.span("turn", began, ended);
  if (ended - began < slow_turn) return;
  const auto waited = std::chrono::floor<std::chrono::milliseconds>(time_without_a_processor());
  recorder.note(Recorder::Kind::moment, "ms spent waiting for a processor, in all", no_node, waited.count());
}

}  // namespace vproc
