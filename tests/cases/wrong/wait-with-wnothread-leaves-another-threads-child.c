// A thread that waits with __WNOTHREAD does not collect a child of another thread's.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void* collect(void* unused) {
  puts(waitpid(-1, NULL, __WNOTHREAD) < 0 && errno == ECHILD ? "ok" : "it took the child");
  return unused;
}

int main(void) {
  pthread_t thread;
  if (fork() == 0) _exit(0);
  return pthread_create(&thread, NULL, collect, NULL) || pthread_join(thread, NULL);
}
