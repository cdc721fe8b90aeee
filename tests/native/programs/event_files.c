// Sets up eventfds, a signalfd, socket pairs and epoll descriptors, and checks them when stdin ends.
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include "check.h"

static void watch(int poller, int fd, uint32_t events, uint64_t data) {
  CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){events, {.u64 = data}}) == 0);
}

// Each target's data is one bit.
static uint64_t ready(int poller) {
  struct epoll_event events[16];
  uint64_t all = 0;
  for (int i = epoll_wait(poller, events, 16, 0); i-- > 0;) all |= events[i].data.u64;
  return all;
}

static void expect(int socket, const char* text) {
  char got[32] = "";
  CHECK(recv(socket, got, sizeof got, MSG_DONTWAIT) == (ssize_t)strlen(text) && strcmp(got, text) == 0);
}

static void say(int socket, const char* text) { CHECK(send(socket, text, strlen(text), 0) >= 0); }

int main(int count, char** words) {
  CHECK(count == 3);
  take_ballast(words[1]);
  const int counts_down = strcmp(words[2], "semaphore") == 0;
  const int counter = eventfd(0, EFD_CLOEXEC),
            semaphore = counts_down ? eventfd(2, EFD_SEMAPHORE | EFD_NONBLOCK) : eventfd(1, EFD_NONBLOCK);
  CHECK(eventfd_write(counter, UINT64_C(1) << 40) == 0);

  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigaddset(&signals, SIGUSR2);
  CHECK(sigprocmask(SIG_BLOCK, &signals, NULL) == 0 && kill(getpid(), SIGUSR1) == 0);
  const int reader = signalfd(-1, &signals, 0);

  int stream[2], full[2], packets[2], datagrams[2], widowed[2], reset[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, stream) == 0 &&
        socketpair(AF_UNIX, SOCK_STREAM, 0, widowed) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, full) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, packets) == 0 &&
        socketpair(AF_UNIX, SOCK_DGRAM, 0, datagrams) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, reset) == 0);
  say(stream[0], "to"), say(stream[0], " and"), say(stream[1], "fro");
  CHECK(shutdown(stream[0], SHUT_WR) == 0);
  say(packets[0], "one"), say(packets[0], "two");
  say(datagrams[1], "three"), say(datagrams[1], ""), say(datagrams[1], "four");
  say(widowed[1], "last words"), close(widowed[1]);
  say(reset[0], "unread"), close(reset[1]);
  int sent = 0, buffer = 30000;
  CHECK(setsockopt(full[0], SOL_SOCKET, SO_SNDBUF, &buffer, sizeof buffer) == 0);
  for (int block[1000] = {0}; write(full[0], block, sizeof block) == sizeof block;) block[0] = ++sent;

  const int poller = epoll_create1(0), inner = epoll_create1(0), input = epoll_create1(0),
            idle = eventfd(0, 0);
  const int outer = epoll_create1(0), spent = eventfd(1, 0), renumbered = eventfd(1, 0),
            kept = dup(renumbered);
  watch(poller, spent, EPOLLIN | EPOLLONESHOT, 1);
  CHECK(ready(poller) == 1);
  watch(poller, counter, EPOLLIN, UINT64_C(1) << 63), watch(poller, idle, EPOLLIN | EPOLLET, 2);
  watch(poller, reader, EPOLLIN, 4), watch(poller, inner, EPOLLIN, 8), watch(inner, packets[1], EPOLLIN, 1);
  watch(poller, renumbered, EPOLLIN, 16);
  CHECK(dup2(semaphore, renumbered) == renumbered);
  watch(input, STDIN_FILENO, EPOLLIN, 1), watch(outer, input, EPOLLIN, 1);

  announce(getpid());
  CHECK(epoll_wait(outer, &(struct epoll_event){0}, 1, -1) == 1);
  await_end_of_input();

  eventfd_t value = 0;
  CHECK(ready(poller) == (UINT64_C(1) << 63 | 4 | 8 | 16));
  CHECK(eventfd_read(counter, &value) == 0 && value == UINT64_C(1) << 40 &&
        fcntl(counter, F_GETFD) == FD_CLOEXEC);
  CHECK(eventfd_read(semaphore, &value) == 0 && value == 1);
  CHECK((counts_down || eventfd_write(semaphore, 1) == 0) && eventfd_read(renumbered, &value) == 0);
  FAILS(eventfd_read(semaphore, &value), EAGAIN);
  struct signalfd_siginfo signal;
  CHECK(read(reader, &signal, sizeof signal) > 0 && signal.ssi_signo == SIGUSR1);
  CHECK(signal.ssi_code == SI_USER && (pid_t)signal.ssi_pid == getpid());
  expect(packets[1], "one"), expect(packets[1], "two");
  CHECK(ready(poller) == 16 && eventfd_read(kept, &value) == 0 && ready(poller) == 0);
  CHECK(eventfd_write(idle, 1) == 0 && kill(getpid(), SIGUSR2) == 0 && ready(poller) == (2 | 4) &&
        ready(poller) == 4);
  CHECK(epoll_ctl(poller, EPOLL_CTL_MOD, spent, &(struct epoll_event){EPOLLIN, {.u64 = 1}}) == 0 &&
        ready(poller) == 5);

  expect(stream[1], "to and"), expect(stream[1], ""), say(stream[1], "m"), expect(stream[0], "from");
  FAILS(send(stream[0], "x", 1, MSG_NOSIGNAL), EPIPE);
  expect(datagrams[0], "three"), expect(datagrams[0], ""), expect(datagrams[0], "four");
  FAILS(recv(datagrams[0], &value, 1, MSG_DONTWAIT), EAGAIN);
  expect(widowed[0], "last words"), expect(widowed[0], "");
  FAILS(read(reset[0], &value, 1), ECONNRESET);
  for (int block[1000], i = 0; i < sent; ++i)
    CHECK(read(full[1], block, sizeof block) == sizeof block && block[0] == i);
  FAILS(read(full[1], &value, 1), EAGAIN);
  CHECK(getsockopt(full[0], SOL_SOCKET, SO_SNDBUF, &buffer, &(socklen_t){sizeof buffer}) == 0 &&
        buffer == 60000);
  struct ucred peer;
  CHECK(getsockopt(full[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0 &&
        peer.pid == getpid());
  puts("ok");
}
