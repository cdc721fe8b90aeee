#include "native/trace/scheduling.h"

#include <sys/syscall.h>

#include "native/trace/raw_call.h"

namespace vproc::native {
namespace {

constexpr int most_processors = 8192;  // As in Linux.

std::string processors_of(pid_t tid) {
  std::string set(CPU_ALLOC_SIZE(most_processors), '\0');
  sched_getaffinity(tid, set.size(), reinterpret_cast<cpu_set_t*>(set.data()));
  return set;
}

}  // namespace

Scheduling Scheduling::of(pid_t tid) {
  sched_param parameters{};
  sched_getparam(tid, &parameters);
  Scheduling scheduling{sched_getscheduler(tid), parameters.sched_priority, processors_of(tid)};
  if (scheduling.processors == processors_of(0)) scheduling.processors.clear();
  return scheduling;
}

long Scheduling::apply() const {
  const sched_param parameters{priority};
  const long result = policy == SCHED_OTHER ? 0 : raw_call(SYS_sched_setscheduler, 0, policy, &parameters);
  if (result < 0 || processors.empty()) return result;
  return raw_call(SYS_sched_setaffinity, 0, processors.size(), processors.data());
}

}  // namespace vproc::native
