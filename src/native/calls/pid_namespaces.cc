// In a PID namespace that a job has made, PIDs, waits and signals are the kernel's own: none of its processes
// can leave the node, or name one outside. The core still knows each by a cluster PID, for those who are
// outside.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

// It began in its agent's real group, which holds all the job's programs and is the fence.
bool is_in_agents_group(const Syscall& call) { return getpgid(call.process.real_pid()) == getpgrp(); }

}  // namespace

bool is_namespaces_own(const Syscall& call) {
  if (!call.process.traits.is_in_pid_namespace) return false;
  // The end of the first process ends all the others, so it alone must stay behind the fence.
  const bool is_first = call.process.own_pid() == 1;
  switch (call.number()) {
    case SYS_setsid: return !is_first;
    case SYS_setpgid: return !is_first || call.int_arg(0) > 1;
    case SYS_kill: return call.int_arg(0) != 0 || !is_in_agents_group(call);
    case SYS_prctl:
      return call.int_arg(0) == PR_SET_CHILD_SUBREAPER || call.int_arg(0) == PR_GET_CHILD_SUBREAPER;
    case SYS_fcntl:
      return std::ranges::count(std::array{F_GETOWN, F_SETOWN, F_GETOWN_EX, F_SETOWN_EX}, call.int_arg(1)) !=
             0;
    case SYS_getpid:
    case SYS_getppid:
    case SYS_gettid:
    case SYS_getpgrp:
    case SYS_getpgid:
    case SYS_getsid:
    case SYS_wait4:
    case SYS_waitid:
    case SYS_getrusage:
    case SYS_times:
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_sigqueueinfo:
    case SYS_rt_tgsigqueueinfo:
    case SYS_pidfd_open:
    case SYS_pidfd_send_signal: return true;
    default: return false;
  }
}

Task leave_to_namespace(Syscall& call) {
  if (call.number() == SYS_setsid || call.number() == SYS_setpgid)
    call.process.services().tracer().expect_other_groups();
  co_return;
}

}  // namespace vproc::native::calls
