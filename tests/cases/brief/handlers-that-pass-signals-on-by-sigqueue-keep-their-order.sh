# A program's handlers pass each signal on to its worker thread with pthread_sigqueue. The worker hears of them in the order sent, though each
# was waiting before the last one's handler began. Linux would nest those handlers. In the control they pass them on through a pipe.
cluster 3
build program <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
enum { rounds = 20, count = 6 };
static const int sent[count] = {SIGUSR1, SIGTERM, SIGHUP, SIGUSR1, SIGUSR1, SIGUSR2};
static pthread_t worker;
static int uses_pipe, news[2], ready[2];
static void pass_on(int number) {
  for (volatile int i = 0; i < 200000; ++i) {}
  if (!uses_pipe) pthread_sigqueue(worker, SIGRTMIN, (union sigval){.sival_int = number});
  if (uses_pipe && write(news[1], &number, sizeof number) < 0) _exit(1);
}
static void* work(void* unused) {
  sigset_t wanted;
  siginfo_t info;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGRTMIN);
  for (int i = 0; i < count; ++i) {
    if (uses_pipe ? read(news[0], &info.si_int, sizeof(int)) < 0 : sigwaitinfo(&wanted, &info) < 0) _exit(1);
    if (info.si_int != sent[i]) _exit(10 + i);
  }
  _exit(0);
}
int main(int words, char** arguments) {
  sigset_t all, own;
  uses_pipe = arguments[1][0] == 'p';
  if (pipe(ready) != 0) return 1;
  for (int round = 0, status = 0; round < rounds; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      for (int i = 0; i < count; ++i) signal(sent[i], pass_on);
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, &own);
      if (pipe(news) != 0 || pthread_create(&worker, NULL, work, NULL) != 0) return 1;
      pthread_sigmask(SIG_SETMASK, &own, NULL);
      if (write(ready[1], "", 1) != 1) return 1;
      for (;;) pause();
    }
    if (read(ready[0], &status, 1) != 1 || kill(child, SIGSTOP) != 0 || waitpid(child, NULL, WUNTRACED) != child) return 1;
    for (int i = 0; i < count; ++i) kill(child, sent[i]);
    kill(child, SIGCONT);
    if (waitpid(child, &status, 0) != child || status != 0) return printf("round %d gave %#x\n", round, status) < 0;
  }
  puts("in order");
}
END
try program 30 vp run --place here ./program "$(either sigqueue pipe)"
expect 0 'in order'
