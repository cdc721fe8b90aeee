// A member is inside one signal's handler when its group's next signal kills its child. Whichever call it is
// in, that signal comes before the call returns. So it does for another thread, if the handler blocks it.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>

enum { by_wait, by_poll, by_epoll, by_write, by_thread, ways };
static int way, ready[2], ends[2];
static void leave(int signal) { _exit(0); }

static void* read_to_end(void* unused) {
  char byte;
  _exit(read(ends[0], &byte, 1) == 0 ? 1 : 2);
}

static void await_end(int signal) {
  struct epoll_event event = {EPOLLIN};
  const int poller = epoll_create1(0);
  if (write(ready[1], "r", 1) != 1) _exit(2);
  if (way == by_wait) wait(NULL);
  if (way == by_poll) poll(&(struct pollfd){ends[0], POLLIN}, 1, -1);
  if (way == by_epoll && !epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &event))
    epoll_wait(poller, &event, 1, -1);
  while (way == by_write && write(ends[1], "x", 1) == 1) continue;
  while (way == by_thread) pause();
  _exit(1);
}

static void be_member(void) {
  setpgid(0, 0);
  if (pipe(ends) != 0) _exit(2);
  if (fork() == 0) _exit(pause());
  close(ends[way == by_write ? 0 : 1]);
  signal(SIGPIPE, SIG_IGN);
  signal(SIGTERM, leave);
  struct sigaction first = {.sa_handler = await_end};
  pthread_t reader;
  if (way == by_thread) sigaddset(&first.sa_mask, SIGTERM), pthread_create(&reader, NULL, read_to_end, NULL);
  sigaction(SIGALRM, &first, NULL);
  pthread_kill(pthread_self(), SIGALRM);
}

int main(void) {
  int status;
  char byte;
  if (pipe(ready) != 0) return 2;
  for (way = 0; way < ways; ++way) {
    const pid_t member = fork();
    if (member == 0) be_member();
    if (read(ready[0], &byte, 1) != 1 || usleep(200000) != 0 || kill(-member, SIGTERM) != 0) return 2;
    waitpid(member, &status, 0);
    if (status != 0) return printf("in way %d the effect came first\n", way), 0;
  }
  puts("ok");
}
