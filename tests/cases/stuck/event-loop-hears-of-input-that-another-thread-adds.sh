# One thread waits in epoll, and another adds the job's input to that set, as the runtimes of Go and Rust do. The first hears of the input.
# The control is plain Linux.
build program <<'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
static int poller;
static void* add_input(void* unused) {
  sleep(1);
  epoll_ctl(poller, EPOLL_CTL_ADD, 0, &(struct epoll_event){.events = EPOLLIN});
  return unused;
}
int main(void) {
  pthread_t thread;
  struct epoll_event event;
  poller = epoll_create1(0);
  pthread_create(&thread, NULL, add_input, NULL);
  puts(epoll_wait(poller, &event, 1, 6000) == 1 ? "heard" : "never woken");
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { echo frame | job; }
try shot 20 fed
expect 0 heard
