// What a signal may and may not interrupt. With an argument it is moved while it sleeps under a mask.
#include <poll.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/sem.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

static volatile sig_atomic_t arrived[NSIG];

static void note(int signal) { ++arrived[signal]; }

static sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return set;
}

static int is_pending(int signal) {
  sigset_t set;
  return sigpending(&set) == 0 && sigismember(&set, signal);
}

enum { ways_to_sleep = 4 };

// SIGUSR2 is blocked only by the call, which SIGUSR1 ends.
static void sleep_under_mask(int way) {
  const sigset_t mask = only(SIGUSR2);
  if (way == 0) FAILS(sigsuspend(&mask), EINTR);
  if (way == 1) FAILS(ppoll(NULL, 0, NULL, &mask), EINTR);
  if (way == 2) FAILS(pselect(0, NULL, NULL, NULL, NULL, &mask), EINTR);
  if (way == 3) FAILS(epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, -1, &mask), EINTR);
  CHECK(arrived[SIGUSR1] == 1 && arrived[SIGUSR2] == 1);
}

static void a_calls_mask_holds_a_signal_back(void) {
  pid_t children[ways_to_sleep];
  for (int way = 0; way < ways_to_sleep; ++way) {
    children[way] = fork();
    if (children[way] != 0) continue;
    sleep_under_mask(way);
    _exit(0);
  }
  usleep(700000);
  for (int way = 0; way < ways_to_sleep; ++way) CHECK(kill(children[way], SIGUSR2) == 0);
  usleep(200000);
  for (int way = 0; way < ways_to_sleep; ++way) CHECK(kill(children[way], SIGUSR1) == 0);
  for (int status; wait(&status) > 0;) CHECK(status == 0);
}

static void raise_another(int signal) {
  (void)signal;
  CHECK(raise(SIGCONT) == 0 && arrived[SIGCONT] == 1);
  const sigset_t held = only(SIGCONT);
  CHECK(sigprocmask(SIG_BLOCK, &held, NULL) == 0);
  CHECK(raise(SIGCONT) == 0 && is_pending(SIGCONT) && arrived[SIGCONT] == 1);
}

static void a_signal_raised_in_a_handler_nests(void) {
  signal(SIGCONT, note);
  signal(SIGHUP, raise_another);
  CHECK(raise(SIGHUP) == 0 && arrived[SIGCONT] == 2);
}

static void work(void) {
  for (volatile long i = 0; i < 10000000; ++i) continue;
}

static void a_fast_timer_may_be_ignored(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGURG};
  struct itimerspec setting = {{0, 1000}, {0, 1000}};
  CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_settime(timer, 0, &setting, NULL) == 0);
  work();
  CHECK(timer_gettime(timer, &setting) == 0 && setting.it_interval.tv_nsec == 1000);
  CHECK(timer_delete(timer) == 0);

  signal(SIGALRM, SIG_IGN);
  struct itimerval alarms = {{0, 1}, {0, 1}};
  CHECK(setitimer(ITIMER_REAL, &alarms, NULL) == 0);
  work();
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 0}}, &alarms) == 0 &&
        alarms.it_interval.tv_usec == 1);
}

// Ignored signals come all the while, and a blocked one once. Neither ends the wait, or puts its end off.
static void a_wait_keeps_its_deadline(void) {
  const sigset_t held = only(SIGTERM);
  CHECK(sigprocmask(SIG_BLOCK, &held, NULL) == 0);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL) == 0);
  if (fork() == 0) _exit(usleep(100000) != 0 || kill(getppid(), SIGTERM) != 0);
  CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 300) == 0);
  const int semaphore = semget(IPC_PRIVATE, 1, 0600);
  const int result =
      semtimedop(semaphore, &(struct sembuf){.sem_op = -1}, 1, &(struct timespec){0, 200000000});
  const int error = errno;
  CHECK(semctl(semaphore, 0, IPC_RMID) == 0 && result == -1 && error == EAGAIN);
  CHECK(wait(NULL) > 0 && is_pending(SIGTERM));
}

int main(int count, char** arguments) {
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  if (count > 1) {
    announce(getpid());
    sleep_under_mask(atoi(arguments[1]));
  } else {
    a_calls_mask_holds_a_signal_back();
    a_signal_raised_in_a_handler_nests();
    a_fast_timer_may_be_ignored();
    a_wait_keeps_its_deadline();
  }
  puts("ok");
}
