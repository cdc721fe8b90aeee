// A program goes on although a timer whose signal it ignores ticks every 10 microseconds, from 10 ms after it
// was set.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>

int main(void) {
  signal(SIGALRM, SIG_IGN);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_interval = {0, 10}, .it_value = {0, 10000}}, NULL);
  for (volatile long i = 0; i < 100000000; ++i) continue;
  puts("ok");
}
