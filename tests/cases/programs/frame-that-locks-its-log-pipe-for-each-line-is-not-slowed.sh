# A frame under `need` locks its output for each line, as loggers do, and that output is a pipe of its script's.
# Its 5,000 lines take a moment, and not minutes. The control takes no lock.
keep_to_one_core
plan='--tag 2-3=far' machines 3
build frame <<'END'
#include <sys/file.h>
#include <unistd.h>
int main(int count, char** words) {
  for (int i = 0; i < 5000; ++i) {
    if (count > 1 && flock(1, LOCK_EX) != 0) return 1;
    if (write(1, "line\n", 5) != 5 || flock(1, LOCK_UN) != 0) return 1;
  }
}
END
install /dev/stdin shot <<'END'
#!/bin/bash
need -t far ./frame "$@" | tee log | wc -l
END
try shot 15 on 1 vp run --place here ./shot $(either lock '')
seen="$(wc -l <log) lines of 5000: $seen"
expect 0 5000
