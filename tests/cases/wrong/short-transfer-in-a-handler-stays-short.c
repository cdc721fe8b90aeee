// A transfer that Linux ends early ends there, though it is made in a handler while more signals are queued.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { by_file_size, by_readers_end, by_send_timeout, by_receive_timeout, ways };
static int way;
static char bytes[1 << 22];

static long transfer(void) {
  const struct timeval timeout = {.tv_usec = 200000};
  int ends[2];
  if (way == by_file_size) {
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){1000, 1000});
    return write(open("file", O_WRONLY | O_CREAT, 0600), bytes, sizeof bytes);
  }
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  if (way == by_readers_end) {
    if (fork() == 0) _exit(read(ends[1], bytes, 1) != 1);
    close(ends[1]);
    return write(ends[0], bytes, sizeof bytes);
  }
  setsockopt(ends[0], SOL_SOCKET, way == by_send_timeout ? SO_SNDTIMEO : SO_RCVTIMEO, &timeout,
             sizeof timeout);
  if (way == by_send_timeout) return write(ends[0], bytes, sizeof bytes);
  return write(ends[1], "ab", 2) == 2 ? recv(ends[0], bytes, 9, MSG_WAITALL) : -1;
}

static void handle(int signal) {
  if (fork() == 0) _exit(kill(getppid(), signal) + kill(getppid(), signal) + kill(getppid(), signal));
  wait(NULL);
  _exit(transfer() <= 0);
}

int main(void) {
  int status;
  signal(SIGUSR1, handle);
  for (way = 0; way < ways; ++way) {
    if (fork() == 0) raise(SIGUSR1);
    if (wait(&status) < 0 || status != 0) return printf("way %d gave status %d\n", way, status), 0;
  }
  puts("ok");
}
