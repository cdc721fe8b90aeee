// hand_over KIND ARGUMENT MARK SHELL SCRIPT
// Opens a descriptor of an awkward kind as number 5, creates the file MARK, and executes SHELL -c SCRIPT.
#include <err.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static int must(int result) {
  if (result < 0) err(1, "hand_over");
  return result;
}

static void renumber(int fd, int number) {
  must(dup2(must(fd), number));
  if (fd != number) close(fd);
}

// One file, opened COUNT times.
static int many(int count) {
  struct rlimit limit;
  must(getrlimit(RLIMIT_NOFILE, &limit));
  limit.rlim_cur = limit.rlim_max;
  must(setrlimit(RLIMIT_NOFILE, &limit));
  while (--count > 0) must(open("/etc/passwd", O_RDONLY));
  return open("/etc/passwd", O_RDONLY);
}

static int datagram(const char* path) {
  struct sockaddr_un to = {AF_UNIX};
  strcpy(to.sun_path, path);
  int fd = must(socket(AF_UNIX, SOCK_DGRAM, 0));
  must(connect(fd, (void*)&to, sizeof to));
  return fd;
}

// A connection with unsent data, whose close waits for SECONDS.
static int lingering(const struct sockaddr_in* to, int seconds) {
  int fd = must(socket(AF_INET, SOCK_STREAM, 0));
  must(connect(fd, (void*)to, sizeof *to));
  static char junk[1 << 16];
  while (send(fd, junk, sizeof junk, MSG_DONTWAIT) > 0) {
  }
  must(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, seconds}, sizeof(struct linger)));
  return fd;
}

// Four of those, as numbers 5 to 8, since a signal cuts one wait short. Their far end stays open as number 9.
static int four_lingering(int seconds) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  renumber(socket(AF_INET, SOCK_STREAM, 0), 9);
  must(bind(9, (void*)&at, size));
  must(listen(9, 8));
  must(getsockname(9, (void*)&at, &size));
  for (int number = 6; number <= 8; ++number) renumber(lingering(&at, seconds), number);
  return lingering(&at, seconds);
}

int main(int, char** words) {
  const char *kind = words[1], *argument = words[2];
  int fd = -1;
  if (!strcmp(kind, "path")) fd = open(argument, O_PATH);
  if (!strcmp(kind, "eventfd")) fd = eventfd(0, 0);
  if (!strcmp(kind, "many")) fd = many(atoi(argument));
  if (!strcmp(kind, "datagram")) fd = datagram(argument);
  if (!strcmp(kind, "linger")) fd = four_lingering(atoi(argument));
  renumber(fd, 5);
  close(must(creat(words[3], 0644)));
  must(execlp(words[4], words[4], "-c", words[5], NULL));
}
