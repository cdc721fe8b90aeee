// A program gets on with its work under a fast timer whose signal it ignores.
#include <signal.h>
#include <stdio.h>
#include <time.h>

int main(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGURG};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) < 0) return 2;
  if (timer_settime(timer, 0, &(struct itimerspec){{0, 1000}, {0, 1000}}, NULL) < 0) return 2;
  for (volatile long i = 0; i < 10000000; ++i) {
  }
  puts("ok");
}
