# A thread of a program that has the job's streams makes 10,000 reads and writes of its own descriptors, and hardly ever sleeps. Control: plain Linux.
cluster 1
build frame <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>
static void* work(void* nothing) {
  int own = open("/dev/zero", O_RDWR);
  char byte;
  for (int i = 0; i < 5000; ++i)
    if (read(own, &byte, 1) != 1 || writev(own, &(struct iovec){&byte, 1}, 1) != 1) _exit(2);
  close(creat("over", 0600));
  pause();
  return nothing;
}
int main(void) {
  pthread_t thread;
  return pthread_create(&thread, 0, work, 0) || pthread_join(thread, 0);
}
END
start job sh -c ": | $(either 'vp run' '') ./frame | cat"
await test -e over
sleeps=$(awk '/^voluntary_ctxt/ { n += $2 } END { print n }' "/proc/$(pgrep -x frame)"/task/*/status)
((sleeps < 1000)) || fail "it slept $sleeps times"
