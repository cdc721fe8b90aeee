// A frame of real_day.py: frame LOG SHOT SECONDS. It sleeps, and notes when and where it began and ended.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static struct timespec note(const char* log, const char* event, const char* shot) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  char host[64], line[160];
  gethostname(host, sizeof host);
  const char* slurm_node = getenv("SLURMD_NODENAME");
  const int length = snprintf(line, sizeof line, "%s %ld.%09ld %s %s", event, now.tv_sec, now.tv_nsec,
                              slurm_node != NULL ? slurm_node : host, shot);
  const int fd = open(log, O_WRONLY | O_APPEND);
  if (fd < 0 || write(fd, line, length) != length) exit(1);
  close(fd);
  return now;
}

int main(int count, char** words) {
  if (count != 4) return 2;
  char label[64];
  snprintf(label, sizeof label, "%s %s\n", words[2], words[3]);
  struct timespec end = note(words[1], "began", label);
  const long nanoseconds = end.tv_nsec + (long)(atof(words[3]) * 1e9);
  end.tv_sec += nanoseconds / 1000000000;
  end.tv_nsec = nanoseconds % 1000000000;
  while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &end, NULL) == EINTR) {
  }
  note(words[1], "ended", label);
}
