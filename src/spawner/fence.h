// The means by which the spawner keeps programs from running when their node has no lease, or no daemon.
// None of them needs an agent's help, or can wait for a file server.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <vector>

#include "base/timers.h"
#include "os/fd.h"

namespace vproc::spawner {

// From now on, the kernel sends SIGKILL to the process group `group` when the peer of `socket` is closed.
bool set_tripwire(const os::Fd& socket, pid_t group);

// Stops `agents`, and then every thread of all our descendants. A traced thread then waits for its tracer,
// which drops the signal when it runs again. It must be every thread: under ptrace, a SIGSTOP for the process
// stops only the one that takes it.
void freeze(const std::vector<pid_t>& agents);
// Continues those of our descendants that have no tracer, agents among them.
void thaw();

// Whether our child `agent` has been continued since this was last asked.
bool was_continued(pid_t agent);

// A process that is ending may never be reported as ended: closing a file on a stalled mount holds it up.
enum class Condition : std::uint8_t { running, stopped, ending };
Condition condition_of(pid_t process);

std::vector<pid_t> threads_of(pid_t process);
std::vector<pid_t> children_of(pid_t process);
std::vector<pid_t> family_of(pid_t process);  // It and all its descendants.

// Sends us SIGCONT unless it is postponed in time, so that a spawner that somebody stops does not stay so.
class WakeUpAlarm {
 public:
  WakeUpAlarm();
  void postpone(Duration delay) const;

 private:
  timer_t timer_{};
};

}  // namespace vproc::spawner
