#include "native/trace/fence.h"

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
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

[[noreturn]] void stand_guard(int timer, int inbox, pid_t daemon, pid_t tracer_thread) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_NAME, "vpd-fence");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  timer = dup2(timer, 0);
  inbox = dup2(inbox, 1);
  close_range(2, ~0U, 0);
  const int watched = epoll_create1(0);
  const auto watch = [watched](int fd, std::uint32_t events) {
    epoll_event wanted{events, {.fd = fd}};
    return epoll_ctl(watched, EPOLL_CTL_ADD, fd, &wanted) == 0;
  };
  // Until the daemon has gone, and not merely closed its end of the inbox.
  for (const bool is_ready = watch(timer, EPOLLIN) && watch(inbox, EPOLLIN | EPOLLET);
       is_ready && getppid() == daemon;) {
    epoll_event event{};
    if (epoll_wait(watched, &event, 1, -1) != 1) continue;
    if (std::uint64_t rings = 0; event.data.fd == timer) {
      if (read(timer, &rings, sizeof rings) > 0) freeze_tracees(daemon, tracer_thread);
    } else if (event.data.fd == inbox) {
      while (auto listener = RealFd::receive(inbox)) watch(listener->release(), 0);
    } else {
      epoll_ctl(watched, EPOLL_CTL_DEL, event.data.fd, nullptr);
      close(event.data.fd);
    }
  }
  _exit(0);
}

}  // namespace

Fence::Fence(Duration deadline) : timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  post_sentinel();
  renew(deadline);
}

void Fence::post_sentinel() {
  const pid_t daemon = getpid();
  const pid_t tracer_thread = gettid();
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends);
  const RealFd inbox(ends[0]);
  to_sentinel_ = RealFd(ends[1]);
  if (!timer_ || !inbox || (sentinel_ = fork()) < 0) throw std::system_error(errno, std::generic_category());
  if (sentinel_ == 0) stand_guard(timer_.get(), inbox.get(), daemon, tracer_thread);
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
