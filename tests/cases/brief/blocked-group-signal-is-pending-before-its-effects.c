// A member that blocks its group's signal, and sleeps in epoll_wait, has that signal pending by the time that
// it sees the end of a writer that the signal killed.
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  for (int round = 0; round < 60; ++round) {
    int ready[2], ends[2], status;
    char byte;
    if (pipe(ready) != 0) return 2;
    pid_t reader = fork();
    if (reader == 0) {
      setpgid(0, 0);
      if (pipe(ends) != 0) _exit(2);
      if (fork() == 0) _exit(pause());
      close(ends[1]);
      sigset_t signals;
      sigemptyset(&signals);
      sigaddset(&signals, SIGTERM);
      sigprocmask(SIG_BLOCK, &signals, NULL);
      int poller = epoll_create1(0);
      struct epoll_event event = {.events = EPOLLIN};
      if (epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &event) != 0 || write(ready[1], "r", 1) != 1) _exit(2);
      if (epoll_wait(poller, &event, 1, round % 2 == 0 ? -1 : 10000) != 1) _exit(2);
      sigpending(&signals);
      _exit(!sigismember(&signals, SIGTERM));
    }
    if (read(ready[0], &byte, 1) != 1) return 2;
    usleep(10000);
    if (kill(-reader, SIGTERM) != 0 || waitpid(reader, &status, 0) != reader) return 2;
    if (status != 0) return printf("in round %d the reader ended with wait status %d\n", round, status), 0;
    close(ready[0]);
    close(ready[1]);
  }
  puts("ok");
}
