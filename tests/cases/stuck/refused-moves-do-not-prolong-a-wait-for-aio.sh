# A program waits 2 s in io_getevents. Moves that are refused meanwhile do not put that off. The control asks for no move.
build program <<'END'
#include <linux/aio_abi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  aio_context_t context = 0;
  struct io_event event;
  if (syscall(SYS_io_setup, 1, &context) != 0) return 1;
  dprintf(1, "%d\n", getpid());
  return syscall(SYS_io_getevents, context, 1, 1, &event, &(struct timespec){.tv_sec = 2});
}
END
cluster 2
VP_NODE=1 start shot vp run --place here ./program
await said shot .
for ((end = SECONDS + 10; SECONDS < end; )); do
	! ended shot || break
	trigger vp migrate "$(cat shot.out)" 2 || true
	sleep 0.3
done
ended shot || fail "its wait of 2 s has lasted 10"
finish shot 1
[ "$status" = 0 ] || fail "$seen"
