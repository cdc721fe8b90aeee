# One of a program's ten threads crashes. A supervisor asks for a report every 0.1 s, and the handler takes 0.3 s over each.
# The program ends with SIGSEGV all the same. The control is plain Linux.
cluster 3
build program <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int reports;
static void report(int number) {
  ++reports;
  usleep(300000);
}
static void* idle(void* unused) {
  for (;;) pause();
}
static void* render(void* unused) {
  while (reports < 2) usleep(1000);
  usleep(50000);
  dprintf(1, "crashing\n");
  return *(void* volatile*)8;
}
int main(void) {
  pthread_t thread;
  int status, ready[2];
  char byte;
  if (pipe(ready) != 0 || setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) != 0) return 1;
  signal(SIGUSR1, report);
  const pid_t child = fork();
  if (child == 0) {
    for (int i = 0; i < 9; ++i) pthread_create(&thread, NULL, i < 8 ? idle : render, NULL);
    return write(ready[1], "", 1) != 1 || pthread_join(thread, NULL);
  }
  if (read(ready[0], &byte, 1) != 1) return 1;
  while (waitpid(child, &status, WNOHANG) == 0) {
    kill(child, SIGUSR1);
    usleep(100000);
  }
  printf("%d\n", WTERMSIG(status));
}
END
start program $(either 'vp run --place here' env) ./program
await said program crashing
finish program 4
expect 0 'crashing 11'
