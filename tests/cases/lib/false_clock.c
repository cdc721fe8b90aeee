// Preloaded into a daemon, this moves its wall clock and no other clock or timer, as setting a machine's time
// does. FALSE_CLOCK names a symbolic link, whose target is the number of seconds to add. The link may be
// replaced at any time.
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long lead(void) {
  const int error = errno;
  const char* link = getenv("FALSE_CLOCK");
  char text[32] = "";
  const long seconds = link != NULL && readlink(link, text, sizeof text - 1) > 0 ? atol(text) : 0;
  errno = error;
  return seconds;
}

int clock_gettime(clockid_t clock, struct timespec* reading) {
  static int (*_Atomic real)(clockid_t, struct timespec*);
  if (real == NULL) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, reading);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) reading->tv_sec += lead();
  return result;
}

int gettimeofday(struct timeval* reading, void* zone) {
  (void)zone;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(reading, &now);
  return 0;
}

time_t time(time_t* reading) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (reading != NULL) *reading = now.tv_sec;
  return now.tv_sec;
}
