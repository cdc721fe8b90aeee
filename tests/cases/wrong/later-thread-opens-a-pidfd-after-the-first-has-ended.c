// A program whose first thread has left by pthread_exit can still open a pidfd.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void* work(void*) {
  sleep(1);
  puts(syscall(SYS_pidfd_open, getpid(), 0) >= 0 ? "ok" : "no pidfd");
  exit(0);
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, work, NULL);
  pthread_exit(NULL);
}
