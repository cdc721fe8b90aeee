// Preloaded into a program, this shows its moves as the program itself sees them. A thread wakes every
// millisecond. When it finds itself in another real process, it prints on stderr how long it had been kept
// from running, the longest such time before that, and the program's own memory:   stopwatch: FROZEN_MS
// EARLIER_MS MIB
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double now_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec * 1e3 + (double)time.tv_nsec / 1e6;
}

typedef struct {
  char real_folder[PATH_MAX], machine[64];
} Place;

static Place here(void) {
  Place place = {0};
  if (realpath("/proc/self/ns", place.real_folder) == NULL) abort();  // It names the real PID, even in a job.
  gethostname(place.machine, sizeof place.machine - 1);
  return place;
}

// An open file in /proc would have a move refused, so this is called only just after one.
static long own_mib(void) {
  long resident = 0, of_files = 0;
  FILE* statm = fopen("/proc/self/statm", "re");
  if (statm == NULL || fscanf(statm, "%*d %ld %ld", &resident, &of_files) != 2) abort();
  fclose(statm);
  return (resident - of_files) >> 8;
}

static void* watch(void* unused) {
  Place place = here();
  double last = now_ms(), longest = 0, last_gap = 0;
  for (;;) {
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME,
                    &(struct timespec){(time_t)((last + 1) / 1e3), (long)((last + 1) * 1e6) % 1000000000},
                    NULL);
    const Place next = here();
    const double now = now_ms(), gap = now - last;
    // The freeze may have come between our last look at the place and our last look at the clock.
    if (strcmp(next.real_folder, place.real_folder) != 0 || strcmp(next.machine, place.machine) != 0) {
      dprintf(STDERR_FILENO, "stopwatch: %.2f %.2f %ld\n", gap > last_gap ? gap : last_gap, longest,
              own_mib());
      longest = last_gap = 0;
      last = now_ms();
      place = next;
      continue;
    }
    if (last_gap > longest) longest = last_gap;
    last_gap = gap;
    last = now;
  }
  return unused;
}

__attribute__((constructor)) static void start(void) {
  sigset_t all, before;
  pthread_t thread;
  unsetenv("LD_PRELOAD");
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_create(&thread, NULL, watch, NULL);
  pthread_sigmask(SIG_SETMASK, &before, NULL);
}
