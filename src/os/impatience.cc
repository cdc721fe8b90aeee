#include "os/impatience.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "os/fd.h"

namespace vproc::os {
namespace {

bool catch_urgent_signal() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigset_t urgent;
  sigemptyset(&urgent);
  sigaddset(&urgent, SIGURG);
  return sigaction(SIGURG, &action, nullptr) == 0 && pthread_sigmask(SIG_UNBLOCK, &urgent, nullptr) == 0;
}

}  // namespace

bool can_refuse_descriptors() {
  static const bool can = refuse_descriptors(socket_pair(SOCK_STREAM).first.get());
  return can;
}

Impatience::Impatience(bool is_needed) {
  if (!is_needed) return;
  thread_local const bool is_caught = catch_urgent_signal();
  sigevent event{};
  event.sigev_signo = SIGURG;
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (!is_caught || timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  timer_ = timer;
  constexpr itimerspec period{{0, 100'000}, {0, 100'000}};
  timer_settime(timer, 0, &period, nullptr);
}

Impatience::~Impatience() {
  const int error = errno;
  if (timer_) timer_delete(*timer_);
  errno = error;
}

}  // namespace vproc::os
