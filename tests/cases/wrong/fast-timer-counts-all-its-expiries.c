// A timer that is too fast for its handler counts the expiries that it could not signal.
#include <signal.h>
#include <stdio.h>
#include <time.h>

static volatile long expiries, calls;
static timer_t timer;
static struct timespec last;

static void count(int signal, siginfo_t* info, void* context) {
  expiries += 1 + info->si_overrun;
  if (++calls < 1000) return;
  clock_gettime(CLOCK_MONOTONIC, &last);
  timer_settime(timer, 0, &(struct itimerspec){0}, NULL);
}

int main(void) {
  struct timespec began;
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, NULL);
  timer_create(CLOCK_MONOTONIC, NULL, &timer);
  clock_gettime(CLOCK_MONOTONIC, &began);
  timer_settime(timer, 0, &(struct itimerspec){{0, 1000}, {0, 1000}}, NULL);
  while (calls < 1000) continue;
  const long microseconds = (last.tv_sec - began.tv_sec) * 1000000 + (last.tv_nsec - began.tv_nsec) / 1000;
  puts(expiries > microseconds / 3 ? "ok" : "too few");
}
