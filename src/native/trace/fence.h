// Freezes every tracee when the lease lapses, with no help from the daemon, which may be stopped.
//
// A sentinel process sleeps on a timer that each renewal pushes back. When it rings, the sentinel sends
// SIGSTOP to every thread. A traced thread then waits for its tracer, who drops the signal once it has a
// lease again. It must be every thread: under ptrace, a SIGSTOP for the process stops only the one that
// takes it.
#pragma once

#include "base/timers.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class Fence {
 public:
  // Throws std::system_error. Deadlines are readings of CLOCK_BOOTTIME.
  explicit Fence(Duration deadline);
  Fence(const Fence&) = delete;
  ~Fence();  // Kills and reaps the whole group.

  void renew(Duration deadline) const;
  // A dying daemon closes its descriptors before it kills its tracees, and without a listener their calls
  // would fail meanwhile. The sentinel dies after them, so it holds each one too, until no process has its
  // filter.
  void keep_open(const RealFd& listener) const { listener.send_over(to_sentinel_.get()); }
  // The real process group that tracees must join.
  pid_t group() const { return group_; }
  pid_t sentinel() const { return sentinel_; }
  // Also when one has been killed and reaped. The group changes only if it is empty.
  void post_sentinel();

 private:
  RealFd timer_, to_sentinel_;
  pid_t sentinel_ = 0, group_ = 0;
};

}  // namespace vproc::native
