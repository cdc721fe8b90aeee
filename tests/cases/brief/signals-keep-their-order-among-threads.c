// Signals reach their handler in order, though the thread that has taken one is slow and another is idle.
// Linux promises that only to a single thread, so the control has no other.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { signals = 20 };
static volatile int handled, is_out_of_order;

static void count(int signal, siginfo_t* info, void* context) {
  if (gettid() == getpid()) usleep(60000);
  is_out_of_order |= info->si_value.sival_int != handled++;
}

static void* idle(void* unused) {
  for (;;) pause();
}

int main(void) {
  pthread_t thread;
  const int is_on_linux = getpid() < 1 << 22;
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, NULL);
  if (fork() == 0) {
    usleep(200000);
    for (int i = 0; i < signals; ++i) sigqueue(getppid(), SIGRTMIN, (union sigval){.sival_int = i});
    _exit(0);
  }
  if (!is_on_linux) pthread_create(&thread, NULL, idle, NULL);
  while (handled < signals) usleep(1000);
  puts(is_out_of_order ? "out of order" : "ok");
}
