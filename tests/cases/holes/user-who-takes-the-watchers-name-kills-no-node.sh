# While a machine's daemon is restarted, a user takes the name of its watcher's socket. The new daemon calls that name each second,
# and he answers with a descriptor whose close lingers. The node lives. Control: the descriptor does not linger.
machines 4
build squat <<'END'
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
static int stuffed(int lingers) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  int listener = socket(AF_INET, SOCK_STREAM, 0), line = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void*)&at, size), listen(listener, 1), getsockname(listener, (void*)&at, &size), connect(line, (void*)&at, size);
  static char bytes[65536];
  while (send(line, bytes, sizeof bytes, MSG_DONTWAIT) > 0) {}
  setsockopt(line, SOL_SOCKET, SO_LINGER, &(struct linger){lingers, 1000}, sizeof(struct linger));
  return line;
}
int main(int, char** words) {
  struct sockaddr_un name = {AF_UNIX};
  int size = offsetof(struct sockaddr_un, sun_path) + 1 + sprintf(name.sun_path + 1, "%s", words[1]);
  int listener = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0);
  while (bind(listener, (void*)&name, size) != 0) usleep(100);
  listen(listener, 100);
  puts("taken"), fflush(stdout);
  cpu_set_t all, one;
  sched_getaffinity(0, sizeof all, &all);
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {  // One on each core, so that one wakes in the daemon's place.
    if (!CPU_ISSET(cpu, &all) || fork() != 0) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, &one);
    for (;;) {
      int line = stuffed(!strcmp(words[2], "lingers"));
      struct { struct cmsghdr head; int fd; } rights = {{CMSG_LEN(sizeof line), SOL_SOCKET, SCM_RIGHTS}, line};
      struct msghdr message = {.msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
      while (poll(&(struct pollfd){listener, POLLIN}, 1, -1), sendmsg(accept(listener, NULL, NULL), &message, MSG_NOSIGNAL) != 1)
        if (errno != EBADF) puts("sent too late"), fflush(stdout);
      close(line);
      puts("sent"), fflush(stdout);
    }
  }
  pause();
}
END
start squat on 4 attacker ./squat "$(on 4 grep -om 1 'vproc/watcher-.*' /proc/net/unix)" "$(either lingers closes)"
on 4 vp cluster stop 4
await said squat taken
on 4 vp cluster restart --no-wait 4
start shot on 1 victim vp run --place here -c '{ until migrate 4; do sleep 0.1; done 2>/dev/null; echo there; until [ -e go ]; do sleep 0.1; done; } & wait $!; echo "$WAIT_REASON"'
within 30 said shot there || fail "node 4 takes no work"
! within 12 ended shot || fail "$(cat shot.out shot.err)"
said squat sent || fail "set-up: the daemon never called the name"
touch go
finish shot 30
expect 0 "there exited"
