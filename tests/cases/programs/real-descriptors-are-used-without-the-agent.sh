# A threaded program reads and writes its own files while its agent is stopped. So none of that is trapped.
# Control: the agent runs.
cluster 1
build frame <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>
static void* work(void* nothing) {
  int in = open("go", O_RDONLY), out = open("done", O_WRONLY);
  char byte;
  if (write(out, "1", 1) != 1) _exit(2);
  while (read(in, &byte, 1) != 1) {}
  if (writev(out, &(struct iovec){"2", 1}, 1) != 1 || write(1, "tile\n", 5) != 5) _exit(2);
  return nothing;
}
int main(void) {
  pthread_t thread;
  return pthread_create(&thread, 0, work, 0) || pthread_join(thread, 0);
}
END
touch go 'done'
start job bash -o pipefail -c ': | vp run ./frame | cat'
await grep -q 1 'done'
agent=$(awk '/^TracerPid/ { print $2 }' "/proc/$(pgrep -x frame)/status")
trigger kill -STOP "$agent"
echo >>go
within 10 grep -q 12 'done' || fail "the program waits for its agent"
kill -CONT "$agent"
finish job 20
expect 0 tile
