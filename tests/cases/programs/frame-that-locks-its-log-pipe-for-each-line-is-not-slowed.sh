# A frame under `need` locks its output for each line, as loggers do, and that output is a pipe of its script's.
# All its 5,000 lines arrive, and most take under 3 ms each. The others may have met a stall of the host. The control takes no lock.
# Time limit: 200 s
# Runs alone: it keeps time, and other cases can stall the whole machine.
keep_to_one_core
plan='--tag 2-3=far' machines 3
build frame <<'END'
#include <stdio.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
int main(int count, char** words) {
  int slow = 0;
  for (int i = 0; i < 5000; ++i) {
    const double began = now();
    if (count > 1 && flock(1, LOCK_EX) != 0) return 1;
    if (write(1, "line\n", 5) != 5 || flock(1, LOCK_UN) != 0) return 1;
    slow += now() - began >= 0.003;
  }
  fprintf(fopen("slow", "w"), "%d\n", slow);
}
END
install /dev/stdin shot <<'END'
#!/bin/bash
need -t far ./frame "$@" | tee log | wc -l
END
follow shot 15 'wc -l log' on 1 vp run --place here ./shot $(either lock '')
seen="$(wc -l <log) lines of 5000: $seen"
expect 0 5000
(($(cat slow) < 2500)) || fail "$(cat slow) lines of 5000 took 3 ms or more"
