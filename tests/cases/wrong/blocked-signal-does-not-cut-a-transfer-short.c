// A signal that is blocked disturbs no call. So recv with MSG_WAITALL gives all that was asked for, and a
// blocking send takes all that it was given.
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

static char image[4 << 20];

int main(void) {
  int ends[2];
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGUSR1);
  sigaddset(&blocked, SIGUSR2);
  sigprocmask(SIG_BLOCK, &blocked, NULL);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[0]);
    send(ends[1], "head", 4, 0);
    usleep(500000);
    kill(getppid(), SIGUSR1);
    usleep(500000);
    send(ends[1], "tail", 4, 0);
    usleep(500000);
    kill(getppid(), SIGUSR2);
    usleep(500000);
    while (recv(ends[1], image, sizeof image, 0) > 0) continue;
    _exit(0);
  }
  char message[8];
  ssize_t received = recv(ends[0], message, sizeof message, MSG_WAITALL);
  ssize_t sent = send(ends[0], image, sizeof image, 0);
  shutdown(ends[0], SHUT_WR);
  wait(NULL);
  if (received == sizeof message && sent == sizeof image) return puts("ok"), 0;
  printf("received %zd bytes of 8, and sent %zd of %zu\n", received, sent, sizeof image);
}
