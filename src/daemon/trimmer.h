// Gives the heap's free pages back to the system after a big job, which the allocator does not do by itself.
#pragma once

#include <cstddef>

namespace vproc {

// Trimming can take milliseconds, so it waits until the node has been quiet: never just after a Ctrl-C.
class Trimmer {
 public:
  // At each heartbeat. True if it is time to call `trim`.
  bool observe(std::size_t residents, std::size_t pages_touched, bool is_busy);
  static std::size_t pages_touched();  // By this process, since it started.
  static void trim();

 private:
  std::size_t peak_ = 0;  // Since the last trim.
  std::size_t last_ = 0;
  std::size_t pages_at_trim_ = 0;
  int quiet_beats_ = 0;
};

}  // namespace vproc
