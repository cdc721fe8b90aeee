#include "native/trace/scheduling.h"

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

bool Scheduling::apply() const {
  const sched_param parameters{priority};
  const auto* set = reinterpret_cast<const cpu_set_t*>(processors.data());
  return (policy == SCHED_OTHER || sched_setscheduler(0, policy, &parameters) == 0) &&
         (processors.empty() || sched_setaffinity(0, processors.size(), set) == 0);
}

}  // namespace vproc::native
