# A program's first thread leaves by pthread_exit, with a robust mutex locked. The other joins it, is given that mutex, is moved, takes a signal,
# and ends the process by its own bare exit. The control is plain Linux.
build program <<'END'
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_t first;
static pthread_mutex_t mutex;
static volatile sig_atomic_t has_signal;
static void note(int number) { has_signal = 1; }
static void* work(void* unused) {
  const int locked = pthread_mutex_lock(&mutex), joined = pthread_join(first, NULL);
  dprintf(2, "%d\n", getpid());
  while (!has_signal) usleep(10000);
  dprintf(1, "%s %s\n", locked == EOWNERDEAD ? "abandoned" : "?", joined == 0 ? "joined" : "?");
  return (void*)syscall(SYS_exit, 0);
}
int main(void) {
  pthread_t second;
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &robust);
  pthread_mutex_lock(&mutex);
  signal(SIGUSR1, note);
  first = pthread_self();
  pthread_create(&second, NULL, work, NULL);
  usleep(100000);
  pthread_exit(NULL);
}
END
trigger cluster 2
VP_NODE=1 start shot $(either 'vp run --place here' '') ./program
await test -s shot.err
trigger vp migrate "$(cat shot.err)" 2 || fail "it did not move"
$(either vp '') kill -s USR1 "$(cat shot.err)"
finish shot 20
expect 0 'abandoned joined'
