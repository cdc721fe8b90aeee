// A socket's timeout expires on time in a thread that blocks all signals, although another thread handles one
// three times a second.
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

static void on_progress(int signal) {}

static void* take_signals(void* unused) {
  for (;;) pause();
}

int main(void) {
  int ends[2];
  char byte;
  pid_t parent = getpid();
  signal(SIGUSR1, on_progress);
  if (fork() == 0) {
    for (int i = 0; i < 30 && kill(parent, SIGUSR1) == 0; ++i) usleep(300000);
    _exit(0);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, take_signals, NULL);
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return 2;
  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 1}, sizeof(struct timeval));
  time_t began = time(NULL);
  if (recv(ends[0], &byte, 1, 0) >= 0 || errno != EAGAIN) return 2;
  if (time(NULL) - began <= 4) return puts("ok"), 0;
  printf("a timeout of 1 s took %ld s\n", time(NULL) - began);
}
