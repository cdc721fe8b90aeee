// A signal that tgkill sends to another process's first thread is that thread's alone, and waits while it is
// blocked there.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void* render(void* unused) {
  for (;;) pause();
}

int main(void) {
  int status = 0, ready[2];
  char byte;
  if (pipe(ready) != 0) return 1;
  const pid_t child = fork();
  if (child == 0) {
    pthread_t thread;
    sigset_t wanted;
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGUSR1);
    if (pthread_create(&thread, NULL, render, NULL) != 0 || pthread_sigmask(SIG_BLOCK, &wanted, NULL) != 0)
      _exit(1);
    if (write(ready[1], "", 1) != 1) _exit(1);
    sleep(2);
    _exit(sigtimedwait(&wanted, NULL, &(struct timespec){5}) != SIGUSR1);
  }
  if (read(ready[0], &byte, 1) != 1 || tgkill(child, child, SIGUSR1) != 0 || wait(&status) != child) return 1;
  puts(status == 0           ? "ok"
       : WIFSIGNALED(status) ? "another thread took it, and the process was killed"
                             : "it never came");
}
