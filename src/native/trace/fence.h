// Freezes every tracee when the lease lapses, with no help from the daemon, which may be stopped.
//
// A sentinel process sleeps on a timer that each renewal pushes back. When it rings, the sentinel sends
// SIGSTOP to every thread. A traced thread then waits for its tracer, who drops the signal once it has a
// lease again. It must be every thread: under ptrace, a SIGSTOP for the process stops only the one that
// takes it.
//
// A dying daemon closes its descriptors before it kills its tracees, which would meanwhile read a false end
// of file, or have their calls fail for want of a listener. So a keeper shares its table, and dies after
// them.
#pragma once

#include <array>

#include "base/timers.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class Fence {
 public:
  enum Guard : std::uint8_t { sentinel, keeper };
  static constexpr std::array guards{sentinel, keeper};

  // Throws std::system_error. Deadlines are readings of CLOCK_BOOTTIME.
  explicit Fence(Duration deadline);
  Fence(const Fence&) = delete;
  ~Fence() { dismiss_all(); }

  void renew(Duration deadline) const;
  // The real process group that tracees must join.
  pid_t group() const { return group_; }
  pid_t pid_of(Guard guard) const { return pids_.at(guard); }
  // Also when one has been killed and reaped. The group changes only if it is empty.
  void post(Guard guard);

 private:
  void dismiss_all() const;  // Kills and reaps the whole group.

  RealFd timer_;
  std::array<pid_t, guards.size()> pids_{};
  pid_t group_ = 0;
};

}  // namespace vproc::native
