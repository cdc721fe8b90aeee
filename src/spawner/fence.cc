#include "spawner/fence.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace vproc::spawner {

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), error), end;
       !error && entry != end; entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

namespace {

// The fields of a process's "stat" file, from its state on. Reading that waits for a process that is
// executing a program, so it is only for agents, which never do.
std::istringstream stat_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", process)), line, '\0');
  return std::istringstream(line.substr(line.rfind(')') + 1));
}

bool is_traced(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("TracerPid:")) return line != "TracerPid:\t0";
  }
  return false;
}

}  // namespace

bool set_tripwire(const os::Fd& socket, pid_t group) {
  return fcntl(socket.get(), F_SETOWN, -group) == 0 && fcntl(socket.get(), F_SETSIG, SIGKILL) == 0 &&
         fcntl(socket.get(), F_SETFL, O_ASYNC) == 0;
}

void freeze(const std::vector<pid_t>& agents) {
  for (const pid_t agent : agents) kill(agent, SIGSTOP);
  for (const pid_t child : children_of(getpid())) {
    for (const pid_t process : family_of(child)) {
      for (const pid_t thread : threads_of(process)) tgkill(process, thread, SIGSTOP);
    }
  }
}

void thaw() {
  for (const pid_t child : children_of(getpid())) {
    for (const pid_t process : family_of(child)) {
      if (!is_traced(process)) kill(process, SIGCONT);
    }
  }
}

bool was_continued(pid_t agent) {
  siginfo_t continued{};
  return waitid(P_PID, agent, &continued, WCONTINUED | WNOHANG) == 0 && continued.si_pid != 0;
}

Condition condition_of(pid_t process) {
  constexpr unsigned long is_exiting = 4;  // The kernel's PF_EXITING.
  char state = 'R';
  long skipped = 0;
  unsigned long flags = 0;
  stat_of(process) >> state >> skipped >> skipped >> skipped >> skipped >> skipped >> flags;
  if ((flags & is_exiting) != 0) return Condition::ending;
  return state == 'T' ? Condition::stopped : Condition::running;
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  for (const pid_t thread : threads_of(process)) {
    std::ifstream list(fmt::format("/proc/{}/task/{}/children", process, thread));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

std::vector<pid_t> family_of(pid_t process) {
  std::vector<pid_t> family{process};
  for (std::size_t next = 0; next < family.size(); ++next) {
    std::ranges::copy(children_of(family[next]), std::back_inserter(family));
  }
  return family;
}

WakeUpAlarm::WakeUpAlarm() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  timer_create(CLOCK_MONOTONIC, &event, &timer_);
}

void WakeUpAlarm::postpone(Duration delay) const {
  const itimerspec setting{.it_value = {delay / 1s, (delay % 1s).count()}};
  timer_settime(timer_, 0, &setting, nullptr);
}

}  // namespace vproc::spawner
