# In a pipe that was made with O_DIRECT, each read gives one write, wherever the writer runs. A move that cannot keep that is refused.
# The control makes no move.
build program <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int ends[2], records = 0;
  char record[4096];
  if (pipe2(ends, O_DIRECT) != 0) return 1;
  if (fork() == 0) {
    close(ends[0]);
    dprintf(1, "%d\n", getpid());
    while (access("go", F_OK) != 0) usleep(50000);
    for (int i = 0; i < 1000; ++i) dprintf(ends[1], "frame %d", i);
    return 0;
  }
  close(ends[1]);
  while (read(ends[0], record, sizeof record) > 0) ++records;
  printf("%d records\n", records);
}
END
cluster 2
start shot vp run --place here ./program
await said shot .
writer=$(cat shot.out)
trigger vp migrate "$writer" "$(vp ps --json --pid "$writer" | jq "3 - .[0].node")" || true
touch go
finish shot 20
expect 0 "$writer 1000 records"
