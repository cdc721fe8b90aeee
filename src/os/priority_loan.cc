#include "os/priority_loan.h"

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

namespace vproc::os {
namespace {

constexpr int not_lent = -1;
std::atomic<int> own_class = not_lent;  // The borrower's.

// The handler may interrupt either of these.
void lend() {
  if (own_class != not_lent) return;
  const int present = ::sched_getscheduler(::getpid());
  if ((present & ~SCHED_RESET_ON_FORK) == SCHED_RR) return;
  own_class = present;
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(::getpid(), SCHED_RR | SCHED_RESET_ON_FORK, &lowest_real_time);
}

void take_back() {
  const sched_param ordinary{};
  if (const int own = own_class.exchange(not_lent); own != not_lent)
    ::sched_setscheduler(::getpid(), own, &ordinary);
}

}  // namespace

PriorityLoan::PriorityLoan() {
  struct sigaction action {};
  action.sa_handler = [](int) {
    const int error = errno;
    lend();
    errno = error;
  };
  action.sa_flags = SA_RESTART;
  sigset_t ours;
  sigemptyset(&ours);
  sigaddset(&ours, SIGRTMIN);
  sigevent event{};
  event.sigev_signo = SIGRTMIN;
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = ::gettid();
  timer_t timer{};
  if (::sigaction(SIGRTMIN, &action, nullptr) == 0 && ::pthread_sigmask(SIG_UNBLOCK, &ours, nullptr) == 0 &&
      ::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0)
    timer_ = timer;
}

PriorityLoan::~PriorityLoan() {
  if (timer_) ::timer_delete(*timer_);
  take_back();
}

void PriorityLoan::set(bool is_lent) { is_lent ? lend() : take_back(); }

void PriorityLoan::lend_after(std::chrono::seconds limit) {
  const itimerspec once{.it_value = {.tv_sec = limit.count()}};
  if (timer_) ::timer_settime(*timer_, 0, &once, nullptr);
}

}  // namespace vproc::os
