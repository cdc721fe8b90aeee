// Calls that name, or are about, another process of the family.
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

static int reap_all(void) {
  int count = 0;
  for (int status; wait(&status) > 0; ++count) CHECK(status == 0);
  return count;
}

static void locks_and_sockets_name_their_owners(void) {
  const int file = open("lock", O_RDWR | O_CREAT, 0600);
  struct flock lock = {.l_type = F_WRLCK};
  int ends[2];
  CHECK(fcntl(file, F_SETLK, &lock) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  if (fork() == 0) {
    CHECK(fcntl(file, F_GETLK, &lock) == 0 && lock.l_pid == getppid());
    struct ucred peer;
    CHECK(getsockopt(ends[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0);
    _exit(peer.pid != getppid());
  }
  CHECK(reap_all() == 1);
}

static void a_childs_clock_shows_its_work(void) {
  const pid_t child = fork();
  while (child == 0) continue;
  clockid_t clock;
  CHECK(clock_getcpuclockid(child, &clock) == 0);
  for (struct timespec used = {0}; used.tv_sec == 0 && used.tv_nsec < 50000000; usleep(10000))
    CHECK(clock_gettime(clock, &used) == 0);
  CHECK(kill(child, SIGKILL) == 0 && wait(NULL) == child);
}

static void a_clone_may_be_a_sibling(void) {
  const pid_t parent = getpid();
  if (fork() == 0) {
    CHECK(setpgid(0, 0) == 0);
    const pid_t group = getpgrp();
    CHECK(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0) >= 0);
    CHECK(getppid() == parent && getpgrp() == group);
    FAILS(wait(NULL), ECHILD);
    _exit(0);
  }
  CHECK(reap_all() == 2);
}

static int death_signal(void) {
  int signal = -1;
  CHECK(prctl(PR_GET_PDEATHSIG, &signal) == 0);
  return signal;
}

static void a_child_hears_of_its_parents_death(void) {
  int ready[2], heard[2];
  char byte;
  CHECK(pipe(ready) == 0 && pipe(heard) == 0);
  const pid_t parent = fork();
  if (parent == 0 && fork() != 0) _exit(read(ready[0], &byte, 1) != 1);
  if (parent == 0) {
    const pid_t former = getppid();
    sigset_t awaited;
    sigemptyset(&awaited);
    sigaddset(&awaited, SIGUSR1);
    FAILS(prctl(PR_SET_PDEATHSIG, 65), EINVAL);
    CHECK(sigprocmask(SIG_BLOCK, &awaited, NULL) == 0 && prctl(PR_SET_PDEATHSIG, SIGUSR1) == 0);
    if (fork() == 0) _exit(death_signal());
    CHECK(reap_all() == 1 && death_signal() == SIGUSR1 && write(ready[1], "", 1) == 1);
    siginfo_t info;
    CHECK(sigwaitinfo(&awaited, &info) == SIGUSR1 && info.si_pid == former && getppid() != former);
    _exit(write(heard[1], "", 1) != 1);
  }
  CHECK(close(heard[1]) == 0 && read(heard[0], &byte, 1) == 1 && reap_all() == 1);
}

int main(void) {
  FAILS(waitpid(INT_MIN, NULL, 0), ESRCH);
  locks_and_sockets_name_their_owners();
  a_childs_clock_shows_its_work();
  a_clone_may_be_a_sibling();
  a_child_hears_of_its_parents_death();
  puts("ok");
}
