#include "native/trace/scheduling.h"

#include <sys/syscall.h>

#include "native/trace/procfs.h"
#include "native/trace/raw_call.h"

namespace vproc::native {
namespace {

constexpr int most_processors = 8192;  // As in Linux.

std::string processors_of(pid_t tid) {
  std::string set(CPU_ALLOC_SIZE(most_processors), '\0');
  sched_getaffinity(tid, set.size(), reinterpret_cast<cpu_set_t*>(set.data()));
  return set;
}

int io_priority_of(pid_t tid) {
  return static_cast<int>(std::max(raw_call(SYS_ioprio_get, io_priority_of_thread, tid), 0L));
}

}  // namespace

Scheduling Scheduling::of(pid_t tid) {
  sched_param parameters{};
  sched_getparam(tid, &parameters);
  Scheduling scheduling{sched_getscheduler(tid), parameters.sched_priority, processors_of(tid)};
  if (scheduling.processors == processors_of(0)) scheduling.processors.clear();
  if (io_priority_of(tid) != io_priority_of(0)) scheduling.io_priority = io_priority_of(tid);
  scheduling.personality = procfs::field(procfs::read(tid, "personality"), "", 16);
  return scheduling;
}

long Scheduling::apply() const {
  const sched_param parameters{priority};
  long result = policy == SCHED_OTHER ? 0 : raw_call(SYS_sched_setscheduler, 0, policy, &parameters);
  if (result >= 0 && io_priority != 0)
    result = raw_call(SYS_ioprio_set, io_priority_of_thread, 0, io_priority);
  if (result >= 0 && personality != 0) result = raw_call(SYS_personality, personality);
  if (result < 0 || processors.empty()) return result;
  return raw_call(SYS_sched_setaffinity, 0, processors.size(), processors.data());
}

}  // namespace vproc::native
