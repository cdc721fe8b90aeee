// Linux drops a signal that a process ignores, unless the process is traced. Then the signal wakes it, and
// some calls give EINTR or write only a part. Such a call is made again, from where it had got to.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/timers.h"
#include "native/trace/registers.h"

namespace vproc::keeper {

// One thread's. The caller is its tracer, and it is stopped.
class CutCall {
 public:
  void on_signal(pid_t thread, int signal);  // Which is about to be delivered.
  // Then its tracer must have it stop as it enters and leaves a call, and tell us.
  bool is_being_made() const { return stage_ != Stage::none; }
  void on_call_stop(pid_t thread);

 private:
  enum class Stage : std::uint8_t { none, rewound, entered };

  Stage stage_ = Stage::none;
  native::Registers cut_{};  // With the result that it has so far.
  std::optional<Instant> first_cut_at_;
};

}  // namespace vproc::keeper
