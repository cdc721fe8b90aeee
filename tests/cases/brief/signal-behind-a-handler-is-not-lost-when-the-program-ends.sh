# A SIGTERM that comes while another signal's handler runs, and is not blocked, reaches its own handler, however the program ends
# a moment later: by another thread's exit, by a broken pipe, or by blocking all signals and exiting. The control is plain Linux.
cluster 3
build program <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { other_thread, broken_pipe, masked_exit, ways };
static int way, up[2], broken[2];
static volatile sig_atomic_t has_begun;
static sigset_t all;
static void work(void) {
  for (struct timespec left = {0, 400000000}; nanosleep(&left, &left) != 0;) {}
}
static void save(int number) {
  if (write(1, "saved\n", 6) != 6) _exit(1);
}
static void report(int number) {
  if (write(up[1], "", 1) != 1) _exit(1);
  has_begun = 1;
  work();
  if (way == other_thread) sleep(5);
  if (way == broken_pipe && write(broken[1], "", 1) != 1) _exit(1);
  sigprocmask(SIG_BLOCK, &all, NULL);
  if (way == other_thread) pause();
  _exit(0);
}
static void* render(void* unused) {
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  while (!has_begun) usleep(10000);
  work();
  _exit(0);
}
int main(void) {
  char byte;
  pthread_t thread;
  sigfillset(&all);
  if (pipe(up) != 0 || pipe(broken) != 0 || close(broken[0]) != 0) return 1;
  signal(SIGUSR1, report);
  signal(SIGTERM, save);
  for (way = 0; way < ways; ++way) {
    dprintf(1, "%d\n", way);
    const pid_t child = fork();
    if (child == 0 && way == other_thread) pthread_create(&thread, NULL, render, NULL);
    while (child == 0) pause();
    work();
    if (kill(child, SIGUSR1) != 0 || read(up[0], &byte, 1) != 1 || kill(child, SIGTERM) != 0) return 1;
    if (waitpid(child, NULL, 0) != child) return 1;
  }
}
END
try program 20 $(either 'vp run --place here' '') ./program
expect 0 '0 saved 1 saved 2 saved'
