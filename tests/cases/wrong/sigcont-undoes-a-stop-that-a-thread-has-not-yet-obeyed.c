// A process runs on after a SIGTSTP and then a SIGCONT, also if it has just unblocked the first, or that was
// for a later thread.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int answers[2], orders[2];

static void* obey(void* unused) {
  const pid_t id = gettid();
  sigset_t stop;
  sigemptyset(&stop), sigaddset(&stop, SIGTSTP);
  for (int how; write(answers[1], &id, sizeof id) > 0 && read(orders[0], &how, sizeof how) > 0;)
    pthread_sigmask(how, &stop, NULL);
  _exit(1);
}

// It never returns if the child stays stopped.
static void order(int how) {
  if (write(orders[1], &how, sizeof how) < 0 || read(answers[0], &how, sizeof how) < 0) _exit(2);
}

int main(void) {
  pthread_t thread;
  pid_t id;
  if (pipe(answers) != 0 || pipe(orders) != 0) return 2;
  const pid_t child = fork();
  sigset_t all;
  sigfillset(&all);
  if (child == 0) _exit(setpgid(0, 0) || pthread_create(&thread, NULL, obey, NULL) || sigsuspend(&all));
  if (read(answers[0], &id, sizeof id) < 0) return 2;
  for (int i = 0; i < 600; ++i) {
    const int is_for_thread = i >= 300;
    if (!is_for_thread || i % 10 == 0) order(SIG_BLOCK);
    if (is_for_thread ? tgkill(child, id, SIGTSTP) : kill(child, SIGTSTP)) return 3;
    kill(child, SIGCONT);
    order(SIG_UNBLOCK);
  }
  kill(child, SIGKILL);
  puts("ok");
}
