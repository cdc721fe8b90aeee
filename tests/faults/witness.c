// A real program that keeps the same record as scripts/common.sh: "PID COUNT WORD...".
//   witness member STATUS            records its signals until SIGINT
//   witness canary NODE              ticks for ever
//   witness send [SIGNAL TARGET]...  signals others
//   witness family ROUNDS            forks, signals and collects children of its own
//   witness leave STATUS
#include <errno.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kRetryable = 75, kMostSignals = 4096, kBrood = 4 };

static const int recorded[] = {SIGURG, SIGVTALRM, SIGPROF, SIGUSR1, SIGUSR2, SIGALRM, SIGINT};
static const int kinds = sizeof recorded / sizeof *recorded;
static atomic_int arrivals[kMostSignals];
static atomic_int arrived;
static int lines;

__attribute__((format(printf, 1, 2))) static void say(const char* format, ...) {
  char text[256];
  int length = snprintf(text, sizeof text, "%d %d ", getpid(), ++lines);
  va_list words;
  va_start(words, format);
  length += vsnprintf(text + length, sizeof text - (size_t)length, format, words);
  va_end(words);
  text[length++] = '\n';
  while (write(STDOUT_FILENO, text, (size_t)length) != length) {
    if (errno != EINTR) _exit(99);
  }
}

_Noreturn static void leave(int status) {
  say("bye %d", status);
  _exit(status);
}

static void note_arrival(int number) { arrivals[arrived++ % kMostSignals] = number; }

static void catch_all(void) {
  const struct sigaction action = {.sa_handler = note_arrival, .sa_flags = SA_NODEFER};
  for (int i = 0; i < kinds; ++i) sigaction(recorded[i], &action, NULL);
}

// With a `parent`, it also leaves once init has adopted it.
_Noreturn static void be_member(int status, pid_t parent) {
  say("born %d", getpgrp());
  for (int told = 0;; usleep(300000)) {
    while (told < arrived) {
      const int number = arrivals[told++ % kMostSignals];
      say("got %s", sigabbrev_np(number));
      if (number == SIGINT) leave(status);
    }
    if (parent != 0 && getppid() != parent) {
      say("adopted %d", getppid());
      leave(status);
    }
    say("tick");
  }
}

static int status_of(int result) {
  if (result == 0) return 0;
  return errno == ESRCH ? 1 : errno == EAGAIN ? kRetryable : 1000 + errno;
}

static int send_signal(int number, pid_t target) {
  say("send %s %d", sigabbrev_np(number), target);
  const int status = status_of(kill(target, number));
  say("sent %d", status);
  return status;
}

static void reap(void) {
  for (;;) {
    int status = 0;
    const pid_t child = wait(&status);
    if (child < 0 && errno == ECHILD) return;
    if (child < 0) continue;
    const int probe = status_of(kill(child, 0));
    if (WIFEXITED(status)) {
      say("reaped %d %d %d exited", child, WEXITSTATUS(status), probe);
    } else {  // Nobody sends these children SIGKILL.
      say("reaped %d %d %d killed by %s", child, 128 + WTERMSIG(status), probe,
          WTERMSIG(status) == SIGKILL ? "node failure" : "signal");
    }
  }
}

static void raise_brood(const char* program) {
  const pid_t self = getpid();
  pid_t members[kBrood];
  for (int i = 0; i < 2 * kBrood; ++i) {
    const pid_t child = fork();
    if (child < 0) leave(98);
    if (child == 0) {
      lines = 0;
      if (i < kBrood) be_member(10 + i, self);
      execl(program, program, "leave", "33", NULL);  // An exec is placed on another node.
      leave(97);
    }
    say("forked %d", child);
    if (i < kBrood) members[i] = child;
  }
  for (int i = 0; i < 6 * kBrood; ++i) {
    send_signal(recorded[rand() % 3], members[rand() % kBrood]);
    usleep(30000);
  }
  for (int i = 0; i < kBrood; ++i) {
    while (send_signal(SIGINT, members[i]) == kRetryable) usleep(200000);
  }
  reap();
}

static int number_of(const char* name) {
  for (int i = 0; i < kinds; ++i) {
    if (strcmp(sigabbrev_np(recorded[i]), name) == 0) return recorded[i];
  }
  abort();
}

int main(int count, char** words) {
  if (count < 3) return 2;
  const char* role = words[1];
  const int number = atoi(words[2]);
  catch_all();
  if (strcmp(role, "member") == 0) be_member(number, 0);
  if (strcmp(role, "leave") == 0) leave(number);
  if (strcmp(role, "canary") == 0) {
    for (say("perched %d", number);; say("tick")) usleep(500000);
  }
  say("leader");
  if (strcmp(role, "send") == 0) {
    for (int i = 2; i + 1 < count; i += 2) {
      send_signal(number_of(words[i]), atoi(words[i + 1]));
      usleep(50000);
    }
    leave(0);
  }
  for (int round = 0; round < number; ++round) raise_brood(words[0]);
  say("childless");
  leave(42);
}
