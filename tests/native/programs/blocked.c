// Signals that arrive while they are blocked: read through a signalfd, or discarded.
#include <pthread.h>
#include <signal.h>
#include <sys/signalfd.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "check.h"

static sigset_t blocked;

static struct signalfd_siginfo expect(int fd, int signal, int code, pid_t sender) {
  struct signalfd_siginfo info;
  CHECK(read(fd, &info, sizeof info) == sizeof info);
  CHECK((int)info.ssi_signo == signal && info.ssi_code == code && info.ssi_errno == 0);
  CHECK((pid_t)info.ssi_pid == sender && info.ssi_uid == getuid());
  return info;
}

static void a_signalfd_names_the_child(int fd) {
  pid_t child = fork();
  if (child == 0) usleep(50000), _exit(5);
  const struct signalfd_siginfo info = expect(fd, SIGCHLD, CLD_EXITED, child);
  CHECK(info.ssi_status == 5 && info.ssi_int == 0 && info.ssi_ptr == 0 && wait(NULL) == child);

  if ((child = fork()) == 0) kill(getppid(), SIGUSR1), pause();
  expect(fd, SIGUSR1, SI_USER, child);
  CHECK(kill(child, SIGSTOP) == 0 && expect(fd, SIGCHLD, CLD_STOPPED, child).ssi_status == SIGSTOP);
  CHECK(kill(child, SIGKILL) == 0 && expect(fd, SIGCHLD, CLD_KILLED, child).ssi_status == SIGKILL);
  CHECK(wait(NULL) == child);
}

static ssize_t read_in_two(int fd, void* into, size_t first, size_t size) {
  return readv(fd, (struct iovec[]){{into, first}, {(char*)into + first, size - first}}, 2);
}

static void one_read_may_give_several(int fd) {
  struct signalfd_siginfo two[2];
  CHECK(raise(SIGUSR1) == 0 && sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = 7}) == 0);
  // Linux 6.1 fills each buffer by itself, and so refuses one that is smaller than a signal.
  ssize_t size = read_in_two(fd, two, 6, sizeof two);
  if (size < 0 && errno == EINVAL) size = read_in_two(fd, two, sizeof two[0], sizeof two);
  CHECK(size == sizeof two);
  CHECK(two[0].ssi_code == SI_TKILL && (pid_t)two[0].ssi_pid == getpid());
  CHECK(two[1].ssi_code == SI_QUEUE && two[1].ssi_int == 7 && two[1].ssi_errno == 0);
}

static void* read_when_told(void* told) {
  int fd;
  CHECK(read(*(int*)told, &fd, sizeof fd) == sizeof fd);
  expect(fd, SIGUSR1, SI_USER, getpid());
  return NULL;
}

// Both the signal and the thread that reads it are older than the descriptor.
static int open_signalfd_late(void) {
  int ends[2];
  pthread_t thread;
  CHECK(pipe(ends) == 0 && pthread_create(&thread, NULL, read_when_told, &ends[0]) == 0);
  CHECK(kill(getpid(), SIGUSR1) == 0);
  const int fd = signalfd(-1, &blocked, 0);
  CHECK(write(ends[1], &fd, sizeof fd) == sizeof fd && pthread_join(thread, NULL) == 0);
  return dup2(fd, 40);
}

static void nothing(int signal) { (void)signal; }

static void ignoring_discards_all_that_are_pending(int number, sighandler_t ignoring) {
  sigset_t only;
  sigemptyset(&only), sigaddset(&only, number);
  CHECK(sigprocmask(SIG_BLOCK, &only, NULL) == 0);
  for (int i = 0; i < 5; ++i) CHECK(kill(getpid(), number) == 0);
  signal(number, ignoring), signal(number, nothing);
  siginfo_t info;
  CHECK(sigqueue(getpid(), number, (union sigval){.sival_int = 9}) == 0);
  CHECK(sigwaitinfo(&only, &info) == number && info.si_value.sival_int == 9);
  FAILS(sigtimedwait(&only, NULL, &(struct timespec){0, 50000000}), EAGAIN);
}

int main(void) {
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGCHLD), sigaddset(&blocked, SIGUSR1), sigaddset(&blocked, SIGRTMIN);
  CHECK(sigprocmask(SIG_BLOCK, &blocked, NULL) == 0);
  const int fd = open_signalfd_late();
  a_signalfd_names_the_child(fd);
  one_read_may_give_several(fd);
  ignoring_discards_all_that_are_pending(SIGUSR2, SIG_IGN);
  ignoring_discards_all_that_are_pending(SIGRTMIN, SIG_IGN);
  ignoring_discards_all_that_are_pending(SIGWINCH, SIG_DFL);
  puts("ok");
}
