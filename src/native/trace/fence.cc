#include "native/trace/fence.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <system_error>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// The timer goes on ringing, for any thread that the daemon let go just as the lease lapsed.
constexpr timespec ring_interval{.tv_sec = 0, .tv_nsec = 500'000'000};

void freeze_tracees(pid_t daemon, pid_t tracer_thread) {
  const std::string children = procfs::read(daemon, fmt::format("task/{}/children", tracer_thread));
  for (const std::string_view word : procfs::split(children, ' ')) {
    const auto child = static_cast<pid_t>(procfs::field(word, ""));
    if (child == getpid() || getpgid(child) != getpgrp()) continue;
    for (const pid_t thread : procfs::numbers_in(child, "task")) tgkill(child, thread, SIGSTOP);
  }
}

void follow(pid_t daemon, const char* name) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_NAME, name);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != daemon) _exit(0);
}

pid_t start_sentinel(int timer) {
  const pid_t daemon = getpid();
  const pid_t tracer_thread = gettid();
  if (const pid_t child = fork(); child != 0) return child;
  follow(daemon, "vpd-fence");
  pollfd ringing{.fd = dup2(timer, 0), .events = POLLIN};
  close_range(1, ~0U, 0);
  for (std::uint64_t rings = 0;;) {
    poll(&ringing, 1, -1);
    if (read(ringing.fd, &rings, sizeof rings) > 0) freeze_tracees(daemon, tracer_thread);
  }
}

// Not the sentinel itself, which must be able to open files when the daemon's table is full.
pid_t start_keeper() {
  const pid_t daemon = getpid();
  const auto child = static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0L, 0L, 0L, 0L));
  if (child != 0) return child;
  follow(daemon, "vpd-keeper");
  for (;;) pause();
}

}  // namespace

Fence::Fence(Duration deadline) : timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  if (!timer_) throw std::system_error(errno, std::generic_category());
  post(sentinel);
  try {
    post(keeper);
  } catch (const std::system_error&) {
    dismiss_all();
    throw;
  }
  renew(deadline);
}

void Fence::post(Guard guard) {
  const pid_t pid = pids_.at(guard) = guard == sentinel ? start_sentinel(timer_.get()) : start_keeper();
  if (pid < 0) throw std::system_error(errno, std::generic_category());
  if (group_ == 0 || setpgid(pid, group_) != 0) setpgid(pid, group_ = pid);
}

void Fence::dismiss_all() const {
  kill(-group_, SIGKILL);
  for (pid_t child = 0; child >= 0 || errno == EINTR;) {
    if (child > 0) ptrace(PTRACE_CONT, child, nullptr, nullptr);  // It may have stopped on its way out.
    child = waitpid(-group_, nullptr, __WALL);
  }
}

void Fence::renew(Duration deadline) const {
  deadline = std::max(deadline, 1ns);  // Zero would disarm the timer.
  const itimerspec setting{.it_interval = ring_interval,
                           .it_value = {deadline / 1s, (deadline % 1s).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace vproc::native
