// Is moved without a pause while it sleeps in each way. A sleep that began again at each move would never
// end.
#include <linux/futex.h>
#include <poll.h>
#include <signal.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <time.h>

#include "check.h"

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int sleep_until(double end) {
  const struct timespec time = {(time_t)end, (long)((end - (time_t)end) * 1e9) + 1};
  return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

#define SLEEPS(call)                            \
  do {                                          \
    const double began = now();                 \
    CHECK((call) == 0 && now() - began >= 0.5); \
  } while (0)

int main(void) {
  announce(getpid());
  SLEEPS(usleep(500000));
  SLEEPS(poll(NULL, 0, 500));
  SLEEPS(select(0, NULL, NULL, NULL, &(struct timeval){0, 500000}));
  SLEEPS(sleep_until(began + 0.5));
  sigset_t none;
  sigemptyset(&none);
  SLEEPS(sigtimedwait(&none, NULL, &(struct timespec){0, 500000000}) != -1 || errno != EAGAIN);
  const double began = now();
  for (double left = 0.5; left > 0; left = began + 0.5 - now()) {  // A futex wait may end early.
    const long result =
        syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, &(struct timespec){0, (long)(left * 1e9)});
    CHECK(result == 0 || errno == ETIMEDOUT);
  }
  puts("ok");
}
