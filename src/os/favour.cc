#include "os/favour.h"

#include <sched.h>
#include <sys/resource.h>

namespace vproc::os {

void Favour::set(bool is_wanted) {
  constexpr int least_nice = -20;
  if (is_wanted == is_held_) return;
  if (!is_wanted) {
    ::setpriority(PRIO_PROCESS, 0, 0);
    is_held_ = false;
    return;
  }
  const sched_param ordinary{};
  is_held_ = ::getpriority(PRIO_PROCESS, 0) == 0 &&
             ::sched_setscheduler(0, ::sched_getscheduler(0) | SCHED_RESET_ON_FORK, &ordinary) == 0 &&
             ::setpriority(PRIO_PROCESS, 0, least_nice) == 0;
}

}  // namespace vproc::os
