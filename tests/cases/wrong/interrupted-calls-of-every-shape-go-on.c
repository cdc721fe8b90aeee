// Signals that are blocked cut no transfer short, whatever call makes it, and end no wait with EINTR.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

enum { size = 1 << 20 };
static char sent[size], got[size], noise[64 << 20];
static int next_signal;

// After a pause, sends the parent a signal that it has not had yet, and pauses again.
static int disturb(void) {
  if (fork() != 0) return ++next_signal, 0;
  usleep(200000);
  kill(getppid(), next_signal);
  usleep(200000);
  return 1;
}

static int has_child_succeeded(void) {
  int status;
  return wait(&status) > 0 && status == 0;
}

int main(void) {
  sigset_t blocked;
  sigfillset(&blocked);
  sigprocmask(SIG_BLOCK, &blocked, NULL);
  next_signal = SIGRTMIN;
  for (int i = 0; i < size; ++i) sent[i] = (char)(i % 251);
  int ends[2], file = memfd_create("frame", 0);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || write(file, sent, size) != size) return 2;

  struct msghdr message = {.msg_iov = (struct iovec[]){{sent, 7}, {sent + 7, size - 7}}, .msg_iovlen = 2};
  if (disturb()) _exit(recv(ends[1], got, size, MSG_WAITALL) != size || memcmp(got, sent, size) != 0);
  if (sendmsg(ends[0], &message, 0) != size || !has_child_succeeded()) return puts("sendmsg"), 0;

  if (disturb()) _exit(recv(ends[1], got, size, MSG_WAITALL) != size || memcmp(got, sent, size) != 0);
  if (sendfile(ends[0], file, &(off_t){0}, size) != size || !has_child_succeeded())
    return puts("sendfile"), 0;

  message.msg_iov = (struct iovec[]){{got, 3}, {got + 3, 2}, {got + 5, 3}};
  message.msg_iovlen = 3;
  if (write(ends[1], "head", 4) != 4) return 2;
  if (disturb()) _exit(write(ends[1], "tail", 4) != 4);
  if (recvmsg(ends[0], &message, MSG_WAITALL) != 8 || memcmp(got, "headtail", 8) != 0 ||
      !has_child_succeeded())
    return puts("recvmsg"), 0;

  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 1}, sizeof(struct timeval));
  if (disturb()) _exit(0);
  if (recvmmsg(ends[0], &(struct mmsghdr){message}, 1, 0, NULL) >= 0 || errno != EAGAIN ||
      !has_child_succeeded())
    return puts("recvmmsg"), 0;

  struct sockaddr_un name = {AF_UNIX, "\0crowded"};
  int server = socket(AF_UNIX, SOCK_STREAM, 0), late = socket(AF_UNIX, SOCK_STREAM, 0);
  if (bind(server, (void*)&name, sizeof name) != 0 || listen(server, 0) != 0) return 2;
  if (connect(socket(AF_UNIX, SOCK_STREAM, 0), (void*)&name, sizeof name) != 0) return 2;
  setsockopt(late, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){.tv_sec = 1}, sizeof(struct timeval));
  if (disturb()) _exit(0);
  if (connect(late, (void*)&name, sizeof name) == 0 || errno != EAGAIN || !has_child_succeeded())
    return puts("connect"), 0;

  if (disturb()) _exit(0);
  while (waitpid(-1, NULL, WNOHANG) == 0) {
    if (getrandom(noise, sizeof noise, 0) != sizeof noise) return puts("getrandom"), 0;
  }
  puts("ok");
}
