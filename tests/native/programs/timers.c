// Keeps timers of every kind expiring until stdin ends. None may expire early or twice, or fail to expire.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/timerfd.h>
#include <time.h>

#include "check.h"

enum { period = 700000, second = 1000000000 };
static atomic_int finishing, notified;

static int64_t now(void) {
  struct timespec time;
  CHECK(clock_gettime(CLOCK_MONOTONIC, &time) == 0);
  return time.tv_sec * second + time.tv_nsec;
}

static struct itimerspec setting(int64_t first, long interval) {
  return (struct itimerspec){{0, interval}, {first / second, first % second}};
}

static sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set), sigaddset(&set, signal);
  return set;
}

static timer_t timer_for_thread(clockid_t clock, int signal) {
  struct sigevent event = {
      .sigev_value.sival_int = signal, .sigev_signo = signal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer;
  CHECK(timer_create(clock, &event, &timer) == 0);
  return timer;
}

static siginfo_t await_timer(int signal) {
  const sigset_t set = only(signal);
  siginfo_t info;
  CHECK(sigwaitinfo(&set, &info) == signal && info.si_code == SI_TIMER && info.si_value.sival_int == signal);
  return info;
}

// The count must agree with the clock at every read. Each move may delay the timer by the time that it took
// to read it.
static void* count_ticks(void* unused) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  const int64_t start = now();
  const struct itimerspec every = setting(start + period, period);
  CHECK(timerfd_settime(timer, TFD_TIMER_ABSTIME, &every, NULL) == 0);
  int64_t total = 0;
  for (int64_t ticks; !finishing; usleep(total % 3 * 2000)) {
    CHECK(read(timer, &ticks, sizeof ticks) == sizeof ticks);
    total += ticks;
    CHECK(start + total * period <= now());
  }
  const int64_t expected = (now() - start) / period;
  int64_t ticks = 0;
  CHECK(read(timer, &ticks, sizeof ticks) == sizeof ticks && total + ticks >= expected * 9 / 10);
  return unused;
}

static void* one_shot_files(void* unused) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  for (int64_t ticks; !finishing;) {
    const int64_t due = now() + period;
    const struct itimerspec once = setting(due, 0);
    CHECK(timerfd_settime(timer, TFD_TIMER_ABSTIME, &once, NULL) == 0);
    CHECK(read(timer, &ticks, sizeof ticks) == sizeof ticks && ticks == 1 && now() >= due);
  }
  return unused;
}

// Each is a new timer, so their IDs grow.
static void* one_shot_signals(void* unused) {
  while (!finishing) {
    const timer_t timer = timer_for_thread(CLOCK_MONOTONIC, SIGRTMIN);
    for (int i = 0; i < 20; ++i) {
      const int64_t due = now() + period;
      const struct itimerspec once = setting(due, 0);
      CHECK(timer_settime(timer, TIMER_ABSTIME, &once, NULL) == 0);
      await_timer(SIGRTMIN);
      CHECK(now() >= due);
    }
    CHECK(timer_delete(timer) == 0);
  }
  return unused;
}

static void* periodic_signals(void* unused) {
  const timer_t timer = timer_for_thread(CLOCK_MONOTONIC, SIGRTMIN + 1);
  const int64_t start = now();
  const struct itimerspec every = setting(start + 2 * period, 2 * period);
  CHECK(timer_settime(timer, TIMER_ABSTIME, &every, NULL) == 0);
  for (int64_t total = 0; !finishing; usleep(total % 3 * 2000)) {
    total += 1 + await_timer(SIGRTMIN + 1).si_overrun;
    CHECK(start + total * 2 * period <= now());
  }
  return unused;
}

static void notify(union sigval value) { notified += value.sival_int; }

int main(void) {
  sigset_t blocked = only(SIGRTMIN);
  sigaddset(&blocked, SIGRTMIN + 1), sigaddset(&blocked, SIGRTMIN + 2), sigaddset(&blocked, SIGRTMIN + 3);
  CHECK(sigprocmask(SIG_BLOCK, &blocked, NULL) == 0);
  const timer_t busy = timer_for_thread(CLOCK_THREAD_CPUTIME_ID, SIGRTMIN + 2);
  const timer_t fired = timer_for_thread(CLOCK_REALTIME, SIGRTMIN + 3);
  const struct itimerspec soon = setting(1, 0), later = setting(second / 5, 0),
                          often = setting(period, 9 * period);
  CHECK(timer_settime(busy, 0, &later, NULL) == 0 && timer_settime(fired, 0, &soon, NULL) == 0);
  timer_t threaded;
  struct sigevent event = {
      .sigev_value.sival_int = 1, .sigev_notify = SIGEV_THREAD, .sigev_notify_function = notify};
  CHECK(timer_create(CLOCK_BOOTTIME, &event, &threaded) == 0 &&
        timer_settime(threaded, 0, &often, NULL) == 0);
  const int unread = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK),
            distant = timerfd_create(CLOCK_BOOTTIME, 0);
  const struct itimerspec hour = setting(INT64_C(3600) * second, 0);
  CHECK(timerfd_settime(unread, 0, &soon, NULL) == 0 && timerfd_settime(distant, 0, &hour, NULL) == 0);

  void* (*const works[])(void*) = {count_ticks, one_shot_files, one_shot_signals, periodic_signals};
  pthread_t threads[4];
  for (int i = 0; i < 4; ++i) CHECK(pthread_create(&threads[i], NULL, works[i], NULL) == 0);
  announce(getpid());
  await_end_of_input();
  finishing = 1;
  for (int i = 0; i < 4; ++i) CHECK(pthread_join(threads[i], NULL) == 0);

  for (const int seen = notified; notified == seen;) usleep(1000);
  int64_t ticks = 0;
  struct itimerspec left;
  CHECK(read(unread, &ticks, sizeof ticks) == sizeof ticks && ticks == 1);
  CHECK(timerfd_gettime(distant, &left) == 0 && left.it_value.tv_sec > 3000 && left.it_value.tv_sec < 3600);
  await_timer(SIGRTMIN + 3);
  sigset_t pending;
  do {
    CHECK(sigpending(&pending) == 0 && !sigismember(&pending, SIGRTMIN + 3));
  } while (!sigismember(&pending, SIGRTMIN + 2));
  puts("ok");
}
