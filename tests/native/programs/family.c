// fork, exec, wait, kill, groups and sessions. With an argument, it is the program that the others execute.
#include <linux/capability.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

static char* self;

static int status_of(pid_t child, int options) {
  int status;
  CHECK(waitpid(child, &status, options) == child);
  return status;
}

static pid_t start(char* role) {
  pid_t child;
  CHECK(posix_spawn(&child, self, NULL, NULL, (char*[]){self, role, NULL}, environ) == 0);
  return child;
}

static void ids_agree(void) {
  const pid_t parent = getpid();
  int ends[2];
  CHECK(pipe(ends) == 0 && gettid() == parent);
  const pid_t child = fork();
  if (child == 0) {
    const pid_t seen[] = {getpid(), getppid()};
    _exit(write(ends[1], seen, sizeof seen) == sizeof seen ? 7 : 1);
  }
  pid_t seen[2];
  CHECK(read(ends[0], seen, sizeof seen) == sizeof seen && seen[0] == child && seen[1] == parent);
  CHECK(status_of(child, 0) == W_EXITCODE(7, 0));
  FAILS(kill(child, 0), ESRCH);
  FAILS(wait(NULL), ECHILD);
}

static void vfork_waits_for_its_child(void) {
  volatile int shared = 0;
  const pid_t child = vfork();
  if (child == 0) shared = 1, _exit(3);
  CHECK(shared == 1 && status_of(child, 0) == W_EXITCODE(3, 0));
  pid_t none;
  CHECK(posix_spawn(&none, "/no/such/program", NULL, NULL, (char*[]){self, NULL}, environ) == ENOENT);
}

static void stops_are_reported(void) {
  const pid_t child = start("pause");
  CHECK(waitpid(child, NULL, WNOHANG) == 0);
  CHECK(kill(child, SIGSTOP) == 0 && status_of(child, WUNTRACED) == W_STOPCODE(SIGSTOP));
  CHECK(kill(child, SIGCONT) == 0 && WIFCONTINUED(status_of(child, WCONTINUED)));
  CHECK(kill(child, SIGTERM) == 0);
  siginfo_t info;
  CHECK(waitid(P_PID, child, &info, WEXITED | WNOWAIT) == 0);
  CHECK(info.si_pid == child && info.si_code == CLD_KILLED && info.si_status == SIGTERM);
  CHECK(status_of(child, 0) == SIGTERM);
}

static void groups_are_signalled_together(void) {
  pid_t children[3];
  for (int i = 0; i < 3; ++i) {
    if ((children[i] = fork()) == 0) {
      for (;;) pause();
    }
    CHECK(setpgid(children[i], children[0]) == 0 && getpgid(children[i]) == children[0]);
  }
  CHECK(getsid(children[1]) == getsid(0) && killpg(children[0], SIGTSTP) == 0);
  for (int i = 0; i < 3; ++i) CHECK(status_of(children[i], WUNTRACED) == W_STOPCODE(SIGTSTP));
  CHECK(killpg(children[0], SIGKILL) == 0);
  for (int i = 0, status; i < 3; ++i) CHECK(waitpid(-children[0], &status, 0) > 0 && status == SIGKILL);
  CHECK(status_of(start("session"), 0) == 0);
}

// The writer is the first to be signalled, and the readers would exit as soon as it has gone.
static void no_end_of_file_overtakes_a_groups_signal(void) {
  for (int round = 0; round < 5; ++round) {
    int ends[2], status;
    char none;
    CHECK(pipe(ends) == 0);
    const pid_t writer = fork();
    while (writer == 0) sleep(100);
    CHECK(setpgid(writer, writer) == 0 && close(ends[1]) == 0);
    for (int i = 0; i < 30; ++i) {
      const pid_t reader = fork();
      if (reader == 0) _exit(read(ends[0], &none, 1));
      CHECK(setpgid(reader, writer) == 0);
    }
    CHECK(close(ends[0]) == 0 && killpg(writer, SIGTERM) == 0);
    for (int i = 0; i <= 30; ++i) CHECK(waitpid(-writer, &status, 0) > 0 && status == SIGTERM);
  }
}

static void a_child_that_has_executed_keeps_its_group(void) {
  const pid_t child = start("pause");
  // The spawn returns a moment before the kernel counts the exec.
  for (int tries = 0; tries < 5000 && setpgid(child, getpgrp()) == 0; ++tries) usleep(1000);
  FAILS(setpgid(child, child), EACCES);
  CHECK(kill(child, SIGKILL) == 0 && status_of(child, 0) == SIGKILL);
}

static void a_zombie_can_change_group(void) {
  const pid_t child = fork();
  if (child == 0) _exit(7);
  siginfo_t info;
  int status;
  CHECK(waitid(P_PID, child, &info, WEXITED | WNOWAIT) == 0);
  CHECK(setpgid(child, child) == 0 && getpgid(child) == child && killpg(child, 0) == 0);
  CHECK(waitpid(-child, &status, 0) == child && status == W_EXITCODE(7, 0));
  FAILS(setpgid(child, child), ESRCH);
}

static void capabilities_go_by_our_pid(void) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, getpid()};
  struct __user_cap_data_struct data[2];
  CHECK(syscall(SYS_capget, &header, data) == 0 && syscall(SYS_capset, &header, data) == 0);
}

static void sigchld_names_the_child(void) {
  sigset_t sigchld;
  sigemptyset(&sigchld), sigaddset(&sigchld, SIGCHLD);
  CHECK(sigprocmask(SIG_BLOCK, &sigchld, NULL) == 0);
  const pid_t child = start("spin");
  siginfo_t info;
  CHECK(sigwaitinfo(&sigchld, &info) == SIGCHLD);
  CHECK(info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 5);

  struct rusage used, all;
  CHECK(wait4(child, NULL, 0, &used) == child && getrusage(RUSAGE_CHILDREN, &all) == 0);
  const long spun =
      (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1000000 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
  CHECK(spun >= 49000 && timercmp(&all.ru_utime, &used.ru_utime, >=));

  signal(SIGCHLD, SIG_IGN);
  start("spin");
  FAILS(wait(NULL), ECHILD);
  signal(SIGCHLD, SIG_DFL);
}

static void die_of_it(int number) {
  signal(number, SIG_DFL);
  kill(getpid(), number);
  _exit(1);
}

static void a_handler_may_kill_its_process(void) {
  const pid_t child = fork();
  if (child == 0)
    sigaction(SIGTERM, &(struct sigaction){.sa_handler = die_of_it, .sa_flags = SA_NODEFER}, NULL),
        raise(SIGTERM);
  CHECK(status_of(child, 0) == SIGTERM);
}

static sigjmp_buf escape;
static void leave(int number) { siglongjmp(escape, number); }
static void tick(int number) { (void)number; }

static void signals_still_come_after_a_handler_that_never_returned(void) {
  int ready[2];
  CHECK(pipe(ready) == 0);
  const pid_t child = fork();
  if (child == 0) {
    signal(SIGUSR1, leave), signal(SIGALRM, tick);
    if (sigsetjmp(escape, 1) == 0) raise(SIGUSR1);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL);
    for (close(ready[1]);;) pause();
  }
  char none;
  CHECK(close(ready[1]) == 0 && read(ready[0], &none, 1) == 0);
  CHECK(kill(child, SIGTERM) == 0 && status_of(child, 0) == SIGTERM);
}

static void* execute(void* unused) {
  cpu_set_t cpus;
  CHECK(gettid() != getpid() && pthread_getaffinity_np(pthread_self(), sizeof cpus, &cpus) == 0);
  execl(self, self, "spin", NULL);
  return unused;
}

static void any_thread_may_execute(void) {
  const pid_t child = fork();
  pthread_t thread;
  if (child == 0) pthread_create(&thread, NULL, execute, NULL), pause();
  CHECK(status_of(child, 0) == W_EXITCODE(5, 0));
}

static void pass_time(int asleep) {
  if (asleep) usleep(100);
  for (volatile int i = 0; i < 10000; ++i) continue;
}

// The child is killed while it blocks and unblocks the signal, and sleeps now with it blocked and now not.
static void a_fatal_signal_waits_while_it_is_blocked(void) {
  sigset_t term;
  sigemptyset(&term), sigaddset(&term, SIGTERM);
  volatile int* guarded =
      mmap(NULL, sizeof *guarded, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int round = 0; round < 200; ++round) {
    const pid_t child = fork();
    while (child == 0) {
      sigprocmask(SIG_BLOCK, &term, NULL);
      *guarded = 1;
      pass_time(round % 2);
      *guarded = 0;
      sigprocmask(SIG_UNBLOCK, &term, NULL);
      pass_time(round % 2);
    }
    usleep(round * 10);
    CHECK(kill(child, SIGTERM) == 0 && status_of(child, 0) == W_EXITCODE(0, SIGTERM) && !*guarded);
  }
}

static int play(const char* role) {
  if (strcmp(role, "pause") == 0) return pause();
  if (strcmp(role, "session") == 0) return !(setsid() == getpid() && getpgrp() == getpid() && setsid() == -1);
  for (const clock_t began = clock(); clock() - began < CLOCKS_PER_SEC / 20;) {
  }
  return 5;
}

int main(int count, char** arguments) {
  if (count > 1) return play(arguments[1]);
  self = arguments[0];
  ids_agree();
  vfork_waits_for_its_child();
  stops_are_reported();
  groups_are_signalled_together();
  no_end_of_file_overtakes_a_groups_signal();
  a_child_that_has_executed_keeps_its_group();
  a_zombie_can_change_group();
  capabilities_go_by_our_pid();
  sigchld_names_the_child();
  a_handler_may_kill_its_process();
  signals_still_come_after_a_handler_that_never_returned();
  a_fatal_signal_waits_while_it_is_blocked();
  any_thread_may_execute();
  puts("ok");
}
