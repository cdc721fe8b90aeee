# A program's handlers pass each signal on to its worker thread with pthread_sigqueue. The worker hears of them in the order sent.
# In the control they pass them on through a pipe.
cluster 3
build program <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static pthread_t worker;
static int uses_pipe, news[2];
static volatile struct { int is_ready, has_begun, was_sent; }* shared;
static void await(volatile int* flag) {
  while (!*flag) usleep(1000);
}
static void pass_on(int number) {
  if (number == SIGUSR1) {
    shared->has_begun = 1;
    await(&shared->was_sent);
    for (struct timespec left = {0, 50000000}; nanosleep(&left, &left) != 0;) {}
  }
  if (!uses_pipe) pthread_sigqueue(worker, SIGRTMIN, (union sigval){.sival_int = number});
  if (uses_pipe && write(news[1], &number, sizeof number) < 0) _exit(1);
}
static void* work(void* unused) {
  sigset_t wanted;
  siginfo_t info;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGRTMIN);
  for (int i = 0; i < 2; ++i) {
    if (uses_pipe ? read(news[0], &info.si_int, sizeof(int)) < 0 : sigwaitinfo(&wanted, &info) < 0) _exit(1);
    dprintf(1, "%s\n", info.si_int == SIGUSR1 ? "save" : "quit");
  }
  _exit(0);
}
int main(int count, char** arguments) {
  sigset_t all, own;
  uses_pipe = arguments[1][0] == 'p';
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const pid_t child = fork();
  if (child == 0) {
    signal(SIGUSR1, pass_on);
    signal(SIGTERM, pass_on);
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &own);
    if (pipe(news) != 0 || pthread_create(&worker, NULL, work, NULL) != 0) return 1;
    pthread_sigmask(SIG_SETMASK, &own, NULL);
    shared->is_ready = 1;
    for (;;) pause();
  }
  await(&shared->is_ready);
  kill(child, SIGUSR1);
  await(&shared->has_begun);
  kill(child, SIGTERM);
  shared->was_sent = 1;
  return wait(NULL) != child;
}
END
try program 20 vp run --place here ./program "$(either sigqueue pipe)"
expect 0 'save quit'
