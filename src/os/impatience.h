// Anybody can send descriptors to a Unix socket. Reading or closing the socket discards them, and the last
// close of one with SO_LINGER waits for as long as its sender chose, unless a signal comes.
#pragma once

#include <ctime>
#include <optional>

namespace vproc::os {

// Whether `refuse_descriptors` has any effect on this kernel.
bool can_refuse_descriptors();

// While one lives, this thread gets a harmless signal every 100 µs, which ends any such wait.
class Impatience {
 public:
  explicit Impatience(bool is_needed = true);
  Impatience(const Impatience&) = delete;
  ~Impatience();

 private:
  std::optional<timer_t> timer_;
};

}  // namespace vproc::os
