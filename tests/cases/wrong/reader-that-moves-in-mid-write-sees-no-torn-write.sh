# A program has read half of one short write, and then moves. The writer's node dies with the other half. The reader
# gets the whole write or is killed: it never sees an end of file after the half. Control: the writer is killed by a signal.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
build reader <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  char line[64];
  long size = read(0, line, 4), count;
  dprintf(1, "%d\n", getpid());
  while (access("go", F_OK) != 0) usleep(10000);
  while ((count = read(0, line + size, sizeof line - size)) > 0) size += count;
  printf("got %ld\n", size);
}
END
build writer <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  dprintf(fileno(fopen("writer.pid", "w")), "%d\n", getpid());
  while (access("placed", F_OK) != 0) usleep(10000);
  dprintf(1, "12345678\n");
  pause();
}
END
cat >shot.sh <<END
migrate $1
./writer | { until [ -s writer.pid ]; do sleep 0.05; done; migrate $2; : >placed; exec ./reader; }
END
start job env VP_NODE="$3" vp run --place here shot.sh
await said job .
await vp migrate "$(cat job.out)" "$3"
if control; then vp kill -s KILL "$(cat writer.pid)"; else vp cluster kill "$1"; fi
touch go
finish job 40
said job 'got 9' || { [ "$status" = 137 ] && ! said job got; } || fail "$seen"
