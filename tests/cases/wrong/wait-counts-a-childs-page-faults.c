// wait4 says how many page faults a child had, as `time -v` shows.
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  if (fork() == 0) {
    volatile char* scene = malloc(64 << 20);
    for (int at = 0; at < 64 << 20; at += 4096) scene[at] = 1;
    _exit(0);
  }
  struct rusage used;
  if (wait4(-1, NULL, 0, &used) < 0) return 2;
  puts(used.ru_minflt > 0 ? "ok" : "no page faults");
}
