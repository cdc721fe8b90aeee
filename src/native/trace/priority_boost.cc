#include "native/trace/priority_boost.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace vproc::native {
namespace {

constexpr std::uint64_t shortest_slice_ns = 100'000;

struct Attributes {  // The kernel's sched_attr, whose header clashes with glibc's.
  std::uint32_t size = sizeof(Attributes), policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0, deadline = 0, period = 0;
};

int hastes = 0;
bool is_batch_thread = false;

void switch_policy(int policy) {
  const sched_param no_priority{};
  if (is_batch_thread) sched_setscheduler(0, policy, &no_priority);
}

}  // namespace

void set_hurried(pid_t tid, bool hurried) {
  Attributes attributes;
  if (syscall(SYS_sched_getattr, tid, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.slice_ns = hurried ? shortest_slice_ns : 0;
  syscall(SYS_sched_setattr, tid, &attributes, 0);
}

PriorityBoost::PriorityBoost() {
  if (hastes++ > 0) return;
  is_batch_thread = sched_getscheduler(0) == SCHED_BATCH;
  switch_policy(SCHED_OTHER);
  set_hurried(0, true);
}

PriorityBoost::~PriorityBoost() {
  if (--hastes > 0) return;
  set_hurried(0, false);
  switch_policy(SCHED_BATCH);
}

}  // namespace vproc::native
