// With __WNOTHREAD a thread collects its own child. The first thread gets another's only once that thread has ended.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static pthread_barrier_t step;
static pid_t left;
static int has_own;

static void* fork_two(void* unused) {
  const pid_t own = fork();
  if (own == 0) _exit(0);
  has_own = waitpid(-1, NULL, __WNOTHREAD) == own;
  if ((left = fork()) == 0) _exit(0);
  pthread_barrier_wait(&step);
  pthread_barrier_wait(&step);
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_barrier_init(&step, NULL, 2);
  pthread_create(&thread, NULL, fork_two, NULL);
  pthread_barrier_wait(&step);
  if (waitpid(left, NULL, __WNOTHREAD) >= 0 || errno != ECHILD) return puts("it took the child") < 0;
  pthread_barrier_wait(&step);
  pthread_join(thread, NULL);
  while (waitpid(-1, NULL, __WNOTHREAD) != left) usleep(1000);  // A thread is joined just before its end.
  puts(has_own ? "ok" : "a thread did not get its own child");
}
