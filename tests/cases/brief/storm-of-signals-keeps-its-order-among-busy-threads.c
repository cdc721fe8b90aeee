// 300 queued signals reach their handler in order, while other threads are busy and may take them too.
// Linux promises that only to a single thread, so the control has no other.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { signals = 300 };
static volatile int handled, is_out_of_order, zeros;

static void count(int signal, siginfo_t* info, void* context) {
  char byte;
  is_out_of_order |= info->si_value.sival_int != handled++;
  if (handled % 2 != 0 && read(zeros, &byte, 1) != 1) _exit(2);
}

static void* keep_busy(void* unused) {
  char byte;
  while (read(zeros, &byte, 1) == 1) continue;
  _exit(2);
}

int main(void) {
  pthread_t thread;
  const int is_on_linux = getpid() < 1 << 22;
  zeros = open("/dev/zero", O_RDONLY);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
  if (fork() == 0) {
    usleep(200000);
    for (int i = 0; i < signals; ++i) sigqueue(getppid(), SIGRTMIN, (union sigval){.sival_int = i});
    _exit(0);
  }
  for (int i = 0; i < 2 && !is_on_linux; ++i) pthread_create(&thread, NULL, keep_busy, NULL);
  while (handled < signals && !is_out_of_order) usleep(1000);
  puts(is_out_of_order ? "out of order" : "ok");
}
