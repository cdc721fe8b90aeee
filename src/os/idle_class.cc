#include "os/idle_class.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <vector>

namespace vproc::os {
namespace {

namespace fs = std::filesystem;

bool is_traced_process_of(pid_t process, uid_t user) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line == "TracerPid:\t0") return false;
    if (line.starts_with("Uid:")) return user == 0 || line.starts_with(fmt::format("Uid:\t{}\t", user));
  }
  return false;
}

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/task", process), error), end;
       !error && entry != end; entry.increment(error))
    threads.push_back(std::stoi(entry->path().filename()));
  return threads;
}

bool set_class(pid_t thread, int policy) {
  const sched_param no_priority{};
  return ::sched_setscheduler(thread, policy, &no_priority) == 0;
}

// A thread that is made meanwhile inherits the old class, so the list is read again.
void change_class(pid_t process, int from, int to) {
  constexpr int most_passes = 3;
  bool has_changed = true;
  for (int pass = 0; pass < most_passes && has_changed; ++pass) {
    has_changed = false;
    for (const pid_t thread : threads_of(process))
      has_changed |= ::sched_getscheduler(thread) == from && set_class(thread, to);
  }
}

}  // namespace

bool is_in_idle_class(pid_t process) { return ::sched_getscheduler(process) == SCHED_IDLE; }

bool can_leave_idle_class() {
  static const bool can = std::async(std::launch::async, [] {
                            return set_class(0, SCHED_IDLE) && set_class(0, SCHED_OTHER);
                          }).get();
  return can;
}

bool enter_idle_class(pid_t process, uid_t user) {
  if (::sched_getscheduler(process) != SCHED_OTHER || !is_traced_process_of(process, user)) return false;
  change_class(process, SCHED_OTHER, SCHED_IDLE);
  return true;
}

void leave_idle_class(pid_t process, uid_t user) {
  if (is_traced_process_of(process, user)) change_class(process, SCHED_IDLE, SCHED_OTHER);
}

void make_nicest(pid_t process, uid_t user) {
  constexpr int nicest = 19;
  if (::getpriority(PRIO_PROCESS, process) == nicest || !is_traced_process_of(process, user)) return;
  for (const pid_t thread : threads_of(process)) ::setpriority(PRIO_PROCESS, thread, nicest);
}

}  // namespace vproc::os
