// pidfds, clone3 and subreapers. With an argument, it is the program that the others execute.
#include <fcntl.h>
#include <linux/sched.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "check.h"

static char* self;

static int pidfd_open(pid_t pid, int flags) { return (int)syscall(SYS_pidfd_open, pid, flags); }
static int send_signal(int fd, int signal) {
  return (int)syscall(SYS_pidfd_send_signal, fd, signal, NULL, 0);
}
static int is_ready(int fd, int timeout) { return poll(&(struct pollfd){fd, POLLIN, 0}, 1, timeout); }

static void become(char* role) {
  execv(self, (char*[]){self, role, NULL});
  _exit(1);
}

static pid_t start(char* role) {
  const pid_t child = fork();
  if (child == 0) become(role);
  return child;
}

static int status_of(pid_t child) {
  int status;
  CHECK(waitpid(child, &status, 0) == child);
  return status;
}

static void a_child_is_signalled_polled_and_waited_for(void) {
  const pid_t child = start("pause");
  const int next = dup(0);
  close(next);
  const int fd = pidfd_open(child, 0), quick = pidfd_open(child, O_NONBLOCK), poller = epoll_create1(0);
  siginfo_t info = {0};
  CHECK(fd == next && quick == next + 1 && fcntl(fd, F_GETFD) == FD_CLOEXEC && !is_ready(fd, 0));
  CHECK(waitid(P_PIDFD, fd, &info, WEXITED | WNOHANG) == 0 && info.si_pid == 0);
  FAILS(waitid(P_PIDFD, quick, &info, WEXITED), EAGAIN);
  FAILS(waitid(P_PIDFD, poller, &info, WEXITED), EBADF);
  FAILS(send_signal(poller, 0), EBADF);
  CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, quick, &(struct epoll_event){.events = EPOLLIN}) == 0);
  CHECK(send_signal(fd, SIGTERM) == 0 && epoll_wait(poller, &(struct epoll_event){0}, 1, -1) == 1);
  const int late = pidfd_open(child, 0);
  CHECK(is_ready(late, 0) && send_signal(late, 0) == 0);
  CHECK(waitid(P_PIDFD, quick, &info, WEXITED) == 0 && info.si_pid == child && info.si_status == SIGTERM);
  CHECK(is_ready(fd, 0));
  FAILS(send_signal(fd, 0), ESRCH);
  FAILS(pidfd_open(child, 0), ESRCH);
  close(fd), close(quick), close(late), close(poller);
}

static void a_sibling_is_watched(void) {
  const pid_t first = start("pause");
  char number[16];
  sprintf(number, "%d", first);
  CHECK(status_of(start(number)) == 0 && status_of(first) == SIGKILL);
}

static int end_sibling(pid_t sibling) {
  const int fd = pidfd_open(sibling, 0);
  CHECK(fd >= 0 && !is_ready(fd, 20));
  FAILS(waitid(P_PIDFD, fd, &(siginfo_t){0}, WEXITED), ECHILD);
  CHECK(send_signal(fd, SIGKILL) == 0 && is_ready(fd, -1));
  return 0;
}

static void ignore(int signal) { (void)signal; }

static void clones_give_pidfds(void) {
  int fd = -1;
  pid_t told = 0, own = 0;
  siginfo_t info;
  signal(SIGUSR1, ignore);
  struct clone_args how = {
      .flags = CLONE_PIDFD | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | CLONE_CLEAR_SIGHAND,
      .pidfd = (uintptr_t)&fd,
      .parent_tid = (uintptr_t)&told,
      .child_tid = (uintptr_t)&own,
      .exit_signal = SIGCHLD};
  pid_t child = (pid_t)syscall(SYS_clone3, &how, sizeof how);
  if (child < 0 && errno == ENOSYS && getenv("NO_CLONE3")) return;  // Some containers forbid it.
  if (child == 0) _exit(own == getpid() && fd == -1 && signal(SIGUSR1, SIG_IGN) == SIG_DFL ? 5 : 1);
  CHECK(child > 0 && told == child && is_ready(fd, -1));
  CHECK(waitid(P_PIDFD, fd, &info, WEXITED) == 0 && info.si_pid == child && info.si_status == 5);
  FAILS(syscall(SYS_clone3, &how, 8), EINVAL);

  child = (pid_t)syscall(SYS_clone, CLONE_PIDFD | CLONE_VFORK | SIGCHLD, 0, &fd, 0, 0);
  if (child == 0) become("pause");
  CHECK(child > 0 && !is_ready(fd, 0) && send_signal(fd, SIGKILL) == 0 && status_of(child) == SIGKILL &&
        is_ready(fd, 0));
}

// Leaves a zombie, and a child that ends once it has been adopted.
static int abandon_children(void) {
  char grandparent[16];
  sprintf(grandparent, "%d", getppid());
  setenv("GRANDPARENT", grandparent, 1);
  CHECK(waitid(P_PID, start("exit"), &(siginfo_t){0}, WEXITED | WNOWAIT) == 0);
  start("orphan");
  return 1;
}

static void orphans_come_to_a_subreaper(void) {
  int is_subreaper = 0, status = 0, statuses = 0;
  CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) == 0 &&
        is_subreaper);
  CHECK(status_of(start("abandon")) == W_EXITCODE(1, 0));
  while (wait(&status) > 0) statuses += WEXITSTATUS(status);
  CHECK(errno == ECHILD && statuses == 2 + 4);
}

// The test moves both until stdin ends.
static int hold_while_moved(void) {
  const pid_t child = start("pause");
  const int fd = pidfd_open(child, 0), own = pidfd_open(getpid(), 0), ended = pidfd_open(start("exit"), 0);
  CHECK(waitid(P_PIDFD, ended, &(siginfo_t){0}, WEXITED) == 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
  announce(getpid());
  announce(child);
  await_end_of_input();
  CHECK(is_ready(ended, 0) && !is_ready(own, 0) && !is_ready(fd, 0) && kill(child, SIGKILL) == 0 &&
        is_ready(fd, -1));
  CHECK(waitid(P_PIDFD, fd, &(siginfo_t){0}, WEXITED | WNOHANG) == 0 && send_signal(own, 0) == 0);
  FAILS(send_signal(fd, 0), ESRCH);
  orphans_come_to_a_subreaper();
  puts("ok");
  return 0;
}

int main(int count, char** words) {
  self = words[0];
  const char* role = count > 1 ? words[1] : "";
  if (strcmp(role, "pause") == 0) return pause();
  if (strcmp(role, "exit") == 0) return 2;
  if (strcmp(role, "abandon") == 0) return abandon_children();
  if (strcmp(role, "hold") == 0) return hold_while_moved();
  if (strcmp(role, "orphan") == 0) {
    while (getppid() != atoi(getenv("GRANDPARENT"))) usleep(1000);
    return 4;
  }
  if (count > 1) return end_sibling(atoi(role));
  a_child_is_signalled_polled_and_waited_for();
  a_sibling_is_watched();
  clones_give_pidfds();
  orphans_come_to_a_subreaper();
  puts("ok");
}
