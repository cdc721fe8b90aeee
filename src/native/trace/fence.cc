#include "native/trace/fence.h"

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

[[noreturn]] void stand_guard(int timer, pid_t daemon, pid_t tracer_thread) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_NAME, "vpd-fence");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(timer, 0);
  close_range(1, ~0U, 0);
  for (std::uint64_t rings = 0; getppid() == daemon;) {
    if (read(0, &rings, sizeof rings) > 0) freeze_tracees(daemon, tracer_thread);
  }
  _exit(0);
}

}  // namespace

Fence::Fence(Duration deadline) : timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  post_sentinel();
  renew(deadline);
}

void Fence::post_sentinel() {
  const pid_t daemon = getpid();
  const pid_t tracer_thread = gettid();
  if (!timer_ || (sentinel_ = fork()) < 0) throw std::system_error(errno, std::generic_category());
  if (sentinel_ == 0) stand_guard(timer_.get(), daemon, tracer_thread);
  if (group_ == 0 || setpgid(sentinel_, group_) != 0) setpgid(sentinel_, group_ = sentinel_);
}

Fence::~Fence() {
  kill(-group_, SIGKILL);
  while (waitpid(-group_, nullptr, __WALL) > 0 || errno == EINTR) {
  }
}

void Fence::renew(Duration deadline) const {
  deadline = std::max(deadline, 1ns);  // Zero would disarm the timer.
  const itimerspec setting{.it_interval = ring_interval,
                           .it_value = {deadline / 1s, (deadline % 1s).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace vproc::native
