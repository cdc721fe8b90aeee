// A signal that only the mask of sigsuspend, ppoll, pselect or epoll_pwait blocks stays pending while the
// call sleeps.
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/wait.h>
#include <unistd.h>

static void leave(int) { _exit(1); }

static void sleep_in(int call) {
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGUSR2);
  if (call == 0) sigsuspend(&mask);
  if (call == 1) ppoll(NULL, 0, NULL, &mask);
  if (call == 2) pselect(0, NULL, NULL, NULL, NULL, &mask);
  if (call == 3) epoll_pwait(epoll_create1(0), &(struct epoll_event){}, 1, -1, &mask);
  _exit(2);
}

int main(void) {
  const char* names[] = {"sigsuspend", "ppoll", "pselect", "epoll_pwait"};
  int woken = 0, status;
  signal(SIGUSR2, leave);
  for (int call = 0; call < 4; ++call) {
    pid_t child = fork();
    if (child < 0) return 2;
    if (child == 0) sleep_in(call);
    usleep(500000);
    kill(child, SIGUSR2);
    usleep(300000);
    kill(child, SIGTERM);
    if (waitpid(child, &status, 0) != child) return 2;
    if (!WIFSIGNALED(status)) woken += printf("%s woke;\n", names[call]) > 0;
  }
  if (!woken) puts("ok");
}
