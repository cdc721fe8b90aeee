# SIGUSR1's handler masks all signals, and pauses the program until it reads SIGUSR2 from a signalfd.
# The control runs on plain Linux.
cluster 2
build program <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>
static int up[2];
static volatile sig_atomic_t resumed;
static void ignore(int number) {}
static void hold(int number) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR2);
  if (write(up[1], "", 1) != 1) _exit(1);
  struct signalfd_siginfo info;
  if (read(signalfd(-1, &set, 0), &info, sizeof info) < 0) _exit(1);
  resumed = 1;
}
int main(void) {
  struct sigaction action = {.sa_handler = hold};
  int status;
  char byte;
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, NULL);
  signal(SIGUSR2, ignore);
  if (pipe(up) != 0) return 1;
  const pid_t child = fork();
  while (child == 0 && !resumed) usleep(10000);
  if (child == 0) return 0;
  if (kill(child, SIGUSR1) != 0 || read(up[0], &byte, 1) != 1) return 1;
  usleep(200000);
  if (kill(child, SIGUSR2) != 0 || waitpid(child, &status, 0) != child) return 1;
  printf("status %d\n", status);
}
END
try program 10 $(either 'vp run' env) ./program
expect 0 'status 0'
