// The real program of the jobs: witness MODE NAME PARENT LINE [ARGUMENT...]
// It prints the numbered lines that words.sh describes, going on from number LINE.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { report_fd = 3, block_words = 8192, most_signals = 65536 };

static char name[64], parent[64];
static long line;
static atomic_int received[NSIG], arrivals[most_signals], senders[most_signals], arrived;

static int write_all(int fd, const void* bytes, size_t size) {
  while (size > 0) {
    const ssize_t done = write(fd, bytes, size);
    if (done < 0 && errno != EINTR) return 0;
    if (done > 0) {
      bytes = (const char*)bytes + done;
      size -= done;
    }
  }
  return 1;
}

static void say(const char* format, ...) {
  char text[512];
  int size = sprintf(text, "%s %ld ", name, ++line);
  va_list arguments;
  va_start(arguments, format);
  size += vsnprintf(text + size, 400, format, arguments);
  va_end(arguments);
  text[size++] = '\n';
  write_all(report_fd, text, size);
}

static void hello(void) { say("hello %d %s", getpid(), parent); }

static _Noreturn void leave(int status) {
  say("exit %d", status);
  _exit(status);
}

static void nap(int ms) {
  struct timespec left = {ms / 1000, ms % 1000 * 1000000L};
  while (nanosleep(&left, &left) != 0 && errno == EINTR) continue;
}

// A moved program may have a monotonic clock of its own, so all times are the wall clock's.
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static double open_seconds, write_seconds;  // Of the latest note.

// Notes that this program is running, by a way that vproc does not see.
static void note(const char* path, const char* word, long number) {
  char host[64], again[64], text[256];
  gethostname(host, sizeof host);
  const double time = now();
  gethostname(again, sizeof again);
  const char* attempt = getenv("VP_ATTEMPT");
  const int size = sprintf(text, "%s %s %s %ld %.6f %s\n", name, attempt ? attempt : "1", word, number, time,
                           strcmp(host, again) == 0 ? host : "moving");
  const int fd = open(path, O_WRONLY | O_APPEND | O_CREAT, 0666);
  open_seconds = now() - time;
  write_all(fd, text, size);
  close(fd);
  write_seconds = now() - time - open_seconds;
}

static void on_signal(int number, siginfo_t* info, void* unused) {
  const int place = arrived++;
  if (place < most_signals) {
    arrivals[place] = number;
    senders[place] = info->si_pid;
  }
  ++received[number];
}

// No signal is ever blocked, since order is promised only for those that are not.
static void catch (int number) {
  const struct sigaction action = {.sa_sigaction = on_signal,
                                   .sa_flags = SA_SIGINFO | SA_NODEFER | SA_RESTART};
  sigaction(number, &action, NULL);
}

static int await_child(pid_t child, int options) {
  int status = 0;
  while (waitpid(child, &status, options) < 0) {
    if (errno != EINTR) return -1;
  }
  return status;
}

// A real parent cannot tell node failure from SIGKILL.
static void report(pid_t child, int status) {
  if (WIFEXITED(status)) {
    say("reaped %d %d exited", child, WEXITSTATUS(status));
  } else if (WTERMSIG(status) == SIGKILL) {
    say("reaped %d 137 lost at %.6f", child, now());
  } else {
    say("reaped %d %d killed by signal %s", child, 128 + WTERMSIG(status), sigabbrev_np(WTERMSIG(status)));
  }
}

static pid_t fork_as(const char* suffix, int round, int reported) {
  const pid_t child = fork();
  if (child < 0) leave(9);
  if (child == 0) {
    strcpy(parent, reported ? name : "-");
    sprintf(name + strlen(name), ".%s%d", suffix, round);
    line = 0;
  }
  return child;
}

static void run_receive(char** signals) {
  for (; *signals; ++signals) catch (atoi(*signals));
  catch (SIGUSR2);
  hello();
  for (int printed = 0;; nap(40)) {
    for (; printed < arrived; ++printed) {
      if (arrivals[printed] == SIGUSR2) leave(7);
      say("got %d from %d", arrivals[printed], senders[printed]);
    }
  }
}

static void run_send(char** steps) {
  hello();
  for (int k = 1; *steps; ++steps, ++k) {
    int number, target;
    sscanf(*steps, "%d:%d", &number, &target);
    say("try %d", k);
    const int result = kill(target, number) == 0 ? 0 : errno == ESRCH ? 1 : 75;
    say("sent %d %d", k, result);
    if (k % 4 == 0) nap(300);
  }
  leave(0);
}

static void run_work(char** arguments) {
  const int key = !strcmp(arguments[0], "INT") ? SIGINT : !strcmp(arguments[0], "TERM") ? SIGTERM : SIGHUP;
  received[key] = atoi(arguments[1]);
  catch (SIGURG);
  catch (key);
  hello();
  while (received[key] == 0) nap(100);
  nap(50);
  say("exit 2 %d %d", received[SIGURG], received[key]);
  _exit(2);
}

static void run_hop(char** unused) {
  for (int k = 0; k < 200; ++k) {
    if (fork() > 0) _exit(0);
    nap(30);
  }
  for (;;) pause();
}

static void run_tick(char** arguments) {
  catch (SIGUSR1);
  catch (SIGUSR2);
  hello();
  for (long k = 1, pings = 0; !received[SIGUSR2]; ++k) {
    for (; pings < received[SIGUSR1]; ++pings)
      say("ping after %.1f s in an open and %.1f s in a write", open_seconds, write_seconds);
    note(arguments[0], "tick", k);
    if (k % 2 == 0) say("tick");
    nap(100);
  }
  leave(0);
}

static void reap_all(void) {
  int status;
  for (pid_t child; (child = wait(&status)) > 0 || errno == EINTR;) {
    if (child > 0) report(child, status);
  }
  if (errno != ECHILD) leave(9);
  say("collected");
}

static void run_reap(char** unused) {
  say("reaping");
  reap_all();
  leave(0);
}

static void run_nap(char** arguments) {
  hello();
  nap(atoi(arguments[0]));
  leave(atoi(arguments[1]));
}

static void run_orphan(char** arguments) {
  hello();
  while (getppid() == atoi(arguments[0])) nap(100);
  say("adopted %d", getppid());
  leave(0);
}

// The only member of a group with a parent outside it stops another member, and ends.
static void orphan_a_group(int round) {
  const pid_t anchor = fork_as("anchor", round, 1);
  if (anchor > 0) return report(anchor, await_child(anchor, 0));
  setpgid(0, 0);
  catch (SIGHUP);
  hello();
  const pid_t member = fork_as("member", round, 0);
  if (member == 0) {
    hello();
    while (!received[SIGHUP]) nap(100);
    nap(200);
    say("exit 0 %d", received[SIGHUP]);
    _exit(0);
  }
  nap(200 + rand() % 400);
  kill(member, SIGSTOP);
  if (WIFSTOPPED(await_child(member, WUNTRACED))) say("stopped %d", member);
  nap(rand() % 500);
  leave(0);
}

static pid_t fork_counter(void) {
  const pid_t child = fork();
  if (child < 0) leave(9);
  if (child > 0) return child;
  while (!received[SIGUSR2]) nap(50);
  _exit(received[SIGUSR1]);
}

// Stopped children change their group. What went wrong counts only if no child was lost meanwhile.
static void regroup(void) {
  const char* complaint = NULL;
#define EXPECT(condition) \
  if (!(condition) && !complaint) complaint = #condition
  const pid_t first = fork_counter(), second = fork_counter(), loner = fork();
  if (loner < 0) leave(9);
  if (loner == 0) {
    const int led = setsid() == getpid();
    raise(SIGSTOP);
    _exit(led ? 5 : 6);
  }
  nap(rand() % 400);
  EXPECT(kill(second, SIGSTOP) == 0);
  const int second_stop = await_child(second, WUNTRACED), loner_stop = await_child(loner, WUNTRACED);
  EXPECT(WIFSTOPPED(second_stop) && WIFSTOPPED(loner_stop));
  nap(rand() % 400);
  EXPECT(setpgid(first, first) == 0);
  EXPECT(setpgid(second, first) == 0);
  EXPECT(getpgid(second) == first);
  EXPECT(getsid(loner) == loner);
  EXPECT(setpgid(loner, first) < 0 && errno == EPERM);
  EXPECT(setpgid(second, loner) < 0 && errno == EPERM);
  nap(rand() % 400);
  EXPECT(kill(-first, SIGUSR1) == 0);
  EXPECT(kill(-first, SIGCONT) == 0);
  const pid_t children[] = {first, second, loner};
  int statuses[] = {0, second_stop, loner_stop}, lost = 0;
  for (int k = 0; k < 3; ++k) {
    if (k == 0 || WIFSTOPPED(statuses[k])) {
      kill(children[k], SIGCONT);
      kill(children[k], SIGUSR2);
      statuses[k] = await_child(children[k], 0);
    }
    lost |= WIFSIGNALED(statuses[k]) && WTERMSIG(statuses[k]) == SIGKILL;
  }
  EXPECT(statuses[0] == W_EXITCODE(1, 0));
  EXPECT(statuses[1] == W_EXITCODE(1, 0));
  EXPECT(statuses[2] == W_EXITCODE(5, 0));
  if (lost) return;
  if (complaint)
    say("wrong groups not so: %s (statuses %x %x %x)", complaint, statuses[0], statuses[1], statuses[2]);
  say("checked groups");
}

static void run_groups(char** arguments) {
  srand(atoi(arguments[0]));
  catch (SIGUSR1);
  catch (SIGUSR2);
  hello();
  for (int round = 1; round <= 3; ++round) {
    orphan_a_group(round);
    regroup();
  }
  leave(0);
}

// As a subreaper, adopts its child's orphans. They learn of the child's end by a signal, and it by a pidfd.
static void keep_once(int round) {
  const pid_t middle = fork_as("middle", round, 1);
  if (middle == 0) {
    const pid_t self = getpid();
    hello();
    for (int k = 1; k <= 3; ++k) {
      if (fork_as("ward", k, 0) > 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGUSR1);
      const int is_armed = getppid() == self;
      hello();
      while (getppid() == self || (is_armed && !received[SIGUSR1])) nap(100);
      say("adopted %d", getppid());
      nap(100 * k);
      leave(40 + k);
    }
    nap(600);
    leave(4);
  }
  struct pollfd end = {syscall(SYS_pidfd_open, middle, 0), POLLIN};
  if (end.fd >= 0) {
    int status;
    while (poll(&end, 1, -1) != 1) continue;
    close(end.fd);
    if (waitpid(middle, &status, WNOHANG) == middle) {
      report(middle, status);
    } else {
      say("wrong pidfd it was ready, and wait had nothing");
    }
    say("checked pidfd");
  }
  reap_all();
}

static void run_keep(char** unused) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  catch (SIGUSR1);
  hello();
  for (int round = 1; round <= 3; ++round) keep_once(round);
  leave(0);
}

struct region {
  uint64_t* words;
  size_t size;
  long rounds, errors;
};

// Keeps rewriting a sixteenth of its words, and checks what each had.
static void* churn(void* argument) {
  struct region* region = argument;
  const size_t part = region->size / 16;
  for (size_t k = 0; k < region->size; ++k) region->words[k] = k;
  for (; !received[SIGUSR2] || region->rounds % 16 != 0; ++region->rounds) {
    const size_t from = region->rounds % 16 * part;
    for (size_t k = from; k < from + part; ++k)
      region->errors += region->words[k]++ != k + region->rounds / 16;
    if (!received[SIGUSR2]) nap(30);
  }
  return NULL;
}

static void run_churn(char** arguments) {
  const size_t size = atoi(arguments[0]) * (1 << 20) / 16;
  struct region regions[2] = {{malloc(size * 8), size}, {malloc(size * 8), size}};
  pthread_t other;
  catch (SIGUSR2);
  hello();
  pthread_create(&other, NULL, churn, &regions[1]);
  churn(&regions[0]);
  pthread_join(other, NULL);
  if (regions[0].errors + regions[1].errors)
    say("wrong memory %ld words changed", regions[0].errors + regions[1].errors);
  say("checked memory");
  leave(0);
}

// write COUNT BURST REST_MS FORMAT
static void run_write(char** arguments) {
  hello();
  for (int k = 1; k <= atoi(arguments[0]); ++k) {
    char text[4096];
    int size = snprintf(text, sizeof text - 1, arguments[3], k);
    text[size++] = '\n';
    if (!write_all(1, text, size)) {
      say("failed %d", k);
      leave(9);
    }
    if (k % atoi(arguments[1]) == 0) {
      say("wrote %d", k);
      nap(atoi(arguments[2]));
    }
  }
  leave(0);
}

static void run_lines(char** unused) {
  char text[4096];
  while (fgets(text, sizeof text, stdin)) {
    if (strchr(text, '\n') && !write_all(1, text, strlen(text))) leave(9);
  }
  if (ferror(stdin)) leave(9);
  say("eof");
  leave(0);
}

static void run_pour(char** arguments) {
  static uint64_t block[block_words];
  uint64_t next = 0;
  hello();
  for (int k = 1; k <= atoi(arguments[0]); ++k) {
    for (int word = 0; word < block_words; ++word) block[word] = next++;
    if (!write_all(1, block, sizeof block)) leave(9);
    if (k % 40 == 0) nap(250);
  }
  say("poured %lu", next);
  leave(0);
}

static void run_drink(char** unused) {
  static uint64_t block[block_words];
  uint64_t next = 0;
  hello();
  for (size_t got; (got = fread(block, 8, block_words, stdin)) > 0;) {
    for (size_t word = 0; word < got; ++word, ++next) {
      if (block[word] == next) continue;
      say("wrong pipe word %lu is %lu", next, block[word]);
      leave(9);
    }
  }
  if (ferror(stdin)) leave(9);
  say("eof %lu", next);
  leave(0);
}

// hold FILE MS [STATUS]
static void run_hold(char** arguments) {
  const int ticks = atoi(arguments[1]) / 50;
  for (int k = 1; k <= ticks; ++k) {
    note(arguments[0], "tick", k);
    nap(50);
  }
  note(arguments[0], "done", ticks + 1);
  _exit(arguments[2] ? atoi(arguments[2]) : 0);
}

// The path is not among the arguments, where it would tie the program before it starts.
static void run_leave(char** arguments) {
  char path[256];
  hello();
  snprintf(path, sizeof path, "/tmp/%s", arguments[0]);
  FILE* file = fopen(path, "w");
  if (!file || fprintf(file, "%s\n", arguments[1]) < 0 || fclose(file) != 0) leave(9);
  nap(500);
  leave(0);
}

// outlive SEED NODES: the pipe's reader, a shell or a real program, goes to another node and takes one line.
static void run_outlive(char** arguments) {
  srand(atoi(arguments[0]));
  signal(SIGPIPE, SIG_IGN);
  hello();
  for (int round = 1; round <= 8; ++round) {
    int ends[2];
    char script[128];
    sprintf(script, "migrate %d 2>/dev/null; sleep 0.3; %s", 1 + rand() % atoi(arguments[1]),
            rand() % 2 ? "read -r text" : "exec head -n 1 >/dev/null");
    if (pipe2(ends, O_CLOEXEC) != 0) leave(9);
    const pid_t reader = fork_as("reader", round, 0);
    if (reader == 0) {
      dup2(ends[0], 0);
      execlp("vsh", "vsh", "-c", script, NULL);
      _exit(9);
    }
    close(ends[0]);
    write_all(ends[1], "early\n", 6);
    const int status = await_child(reader, 0);
    if (write_all(ends[1], "late\n", 5))
      say("wrong sigpipe a write succeeded after wait had given %x for: %s", status, script);
    say("checked sigpipe");
    close(ends[1]);
  }
  leave(0);
}

// The path is not among the arguments, where it would tie the program before it starts.
static struct sockaddr_un servers_address(void) {
  struct sockaddr_un address = {AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s/socket", getenv("WORK"));
  return address;
}

static void run_serve(char** unused) {
  const struct sockaddr_un address = servers_address();
  const int server = socket(AF_UNIX, SOCK_STREAM, 0);
  catch (SIGUSR2);
  if (bind(server, (const struct sockaddr*)&address, sizeof address) != 0 || listen(server, 9) != 0) _exit(9);
  hello();
  while (!received[SIGUSR2]) nap(100);
  leave(0);
}

static void run_call(char** unused) {
  const struct sockaddr_un address = servers_address();
  hello();
  const int result =
      connect(socket(AF_UNIX, SOCK_STREAM, 0), (const struct sockaddr*)&address, sizeof address);
  say("called %d", result == 0 ? 0 : errno);
  leave(0);
}

// A socket that is connected to its own port gets back what it sends.
static void run_talk(char** unused) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int self = socket(AF_INET, SOCK_STREAM, 0);
  catch (SIGUSR2);
  if (bind(self, (struct sockaddr*)&address, size) != 0 ||
      getsockname(self, (struct sockaddr*)&address, &size) != 0 ||
      connect(self, (struct sockaddr*)&address, size) != 0)
    _exit(9);
  hello();
  for (char sent = 0, got; !received[SIGUSR2]; ++sent) {
    const int is_sent = send(self, &sent, 1, MSG_NOSIGNAL) == 1;
    nap(100);
    if (is_sent && recv(self, &got, 1, 0) == 1 && got == sent) continue;
    say("disturbed %d", errno);
    break;
  }
  leave(0);
}

// swell MIB MS: with an MS of 0, it stays until it is killed.
static void run_swell(char** arguments) {
  const size_t size = (size_t)atoi(arguments[0]) << 20;
  hello();
  volatile char* bytes = malloc(size);
  for (size_t k = 0; k < size; k += 4096) bytes[k] = 1;
  say("swollen");
  while (atoi(arguments[1]) == 0) pause();
  nap(atoi(arguments[1]));
  _exit(0);
}

// span MS
static void run_span(char** arguments) {
  say("began %.6f", now());
  nap(atoi(arguments[0]));
  say("ended %.6f", now());
  _exit(0);
}

struct contest {
  pthread_mutex_t mutex;
  atomic_int inside, errors;
};

static void* take_turns(void* argument) {
  struct contest* contest = argument;
  for (int k = 0; k < 15; ++k) {
    contest->errors += pthread_mutex_lock(&contest->mutex) != 0;
    contest->errors += ++contest->inside != 1;
    nap(20);
    --contest->inside;
    contest->errors += pthread_mutex_unlock(&contest->mutex) != 0;
  }
  return NULL;
}

static void* die_holding(void* argument) {
  struct contest* contest = argument;
  contest->errors += pthread_mutex_lock(&contest->mutex) != 0;
  contest->inside = 1;
  nap(700);
  return NULL;
}

// Three threads take turns at a robust mutex, without and with priority inheritance. Then its owner ends.
static void run_contend(char** unused) {
  hello();
  for (int round = 0; round < 4; ++round) {
    struct contest contest = {0};
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setprotocol(&kind, round % 2 ? PTHREAD_PRIO_INHERIT : PTHREAD_PRIO_NONE);
    pthread_mutex_init(&contest.mutex, &kind);
    pthread_t others[2];
    for (int k = 0; k < 2; ++k) {
      if (pthread_create(&others[k], NULL, take_turns, &contest) != 0) leave(9);
    }
    take_turns(&contest);
    for (int k = 0; k < 2; ++k) pthread_join(others[k], NULL);
    if (pthread_create(&others[0], NULL, die_holding, &contest) != 0) leave(9);
    while (!contest.inside) nap(20);
    const int result = pthread_mutex_lock(&contest.mutex);
    pthread_join(others[0], NULL);
    pthread_mutex_consistent(&contest.mutex);
    contest.errors += pthread_mutex_unlock(&contest.mutex) != 0;
    if (contest.errors || result != EOWNERDEAD)
      say("wrong mutex round %d had %d errors, and its owner's end gave %d", round, contest.errors, result);
    say("checked mutex");
  }
  leave(0);
}

static int open_in_work(const char* file, int flags) {
  char path[256];
  snprintf(path, sizeof path, "%s/%s", getenv("WORK"), file);
  const int fd = open(path, flags | O_CREAT, 0666);
  if (fd < 0) {
    say("failed 0 open %d", errno);
    leave(9);
  }
  return fd;
}

// A habit may name a kind of lock: flock, record or description.
static int set_lock(int fd, const char* habit, int wanted) {
  const struct flock range = {.l_type = wanted ? F_WRLCK : F_UNLCK};
  if (strstr(habit, "flock")) {
    struct statx status;
    if (flock(fd, wanted ? LOCK_EX : LOCK_UN) != 0) return 0;
    // NFS learns a file's size anew when it grants a lock, and the rig's mount does not.
    if (wanted) statx(fd, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status);
    return 1;
  }
  if (strstr(habit, "record")) return fcntl(fd, F_SETLKW, &range) == 0;
  return !strstr(habit, "description") || fcntl(fd, F_OFD_SETLKW, &range) == 0;
}

// append HABIT COUNT: a habit with "keep" opens the log once, and one with "late" sets O_APPEND afterwards.
static void run_append(char** arguments) {
  const char* habit = arguments[0];
  hello();
  for (int k = 1, fd = -1; k <= atoi(arguments[1]); ++k) {
    char text[96];
    if (fd < 0) {
      fd = open_in_work("log", O_WRONLY | (strstr(habit, "late") ? 0 : O_APPEND));
      if (strstr(habit, "late") && fcntl(fd, F_SETFL, O_APPEND) != 0) leave(9);
    }
    int is_written = set_lock(fd, habit, 1) && write_all(fd, text, sprintf(text, "%s %d\n", name, k)) &&
                     set_lock(fd, habit, 0);
    if (is_written && (!strstr(habit, "keep") || k == atoi(arguments[1]))) {
      is_written = close(fd) == 0;
      fd = -1;
    }
    if (!is_written) {
      say("failed %d %d", k, errno);
      leave(9);
    }
    say("wrote %d", k);
    nap(120);
  }
  leave(0);
}

// number HABIT COUNT: takes the next number from a file, under a lock on another.
static void run_number(char** arguments) {
  const char* habit = arguments[0];
  hello();
  for (int k = 1, lock = -1; k <= atoi(arguments[1]); ++k) {
    char text[16] = {0};
    if (lock < 0) lock = open_in_work("lock", O_RDWR);
    if (!set_lock(lock, habit, 1)) leave(9);
    const int fd = open_in_work("number", O_RDWR);
    if (read(fd, text, 8) < 0) leave(9);
    const int number = atoi(text) + 1;
    nap(60);
    if (pwrite(fd, text, sprintf(text, "%08d", number), 0) != 8 || close(fd) != 0) leave(9);
    if (strstr(habit, "keep")) {
      if (!set_lock(lock, habit, 0)) leave(9);
    } else {
      if (close(lock) != 0) leave(9);
      lock = -1;
    }
    say("took %d", number);
    nap(250);
  }
  leave(0);
}

// scribe SEED: changes a file of its own at random, and a copy in memory likewise. The copy is then saved
// beside it.
static void run_scribe(char** arguments) {
  enum { most = 1 << 16, piece = 3000 };
  static char copy[most + piece], seen[most + piece + 1];
  char file[96];
  const int fd = open_in_work(name, O_RDWR);
  long size = 0, offset = 0;
  srand(atoi(arguments[0]));
  hello();
  for (int step = 1; step <= 50; ++step) {
    const int way = offset < most ? rand() % 5 : 2, length = 1 + rand() % piece;
    const long place = way < 2 ? offset : rand() % most;
    if (way == 4) {
      if (ftruncate(fd, size = place) != 0) leave(9);
      memset(copy + size, 0, sizeof copy - size);
    } else {
      memset(copy + place, 'A' + step, length);
      if (way == 2 && lseek(fd, place, SEEK_SET) != place) leave(9);
      if ((way == 3 ? pwrite(fd, copy + place, length, place) : write(fd, copy + place, length)) != length)
        leave(9);
      if (way != 3) offset = place + length;
      if (size < place + length) size = place + length;
    }
    nap(80);
    if (rand() % 3 != 0) continue;
    const long got = pread(fd, seen, sizeof seen, 0), at = lseek(fd, 0, SEEK_CUR);
    if (got < 0 || at < 0) leave(9);
    if (got != size || at != offset || memcmp(seen, copy, size) != 0)
      say("wrong file at step %d it has %ld bytes and offset %ld, for %ld and %ld", step, got, at, size,
          offset);
    say("checked file");
  }
  sprintf(file, "%s.copy", name);
  const int other = open_in_work(file, O_WRONLY);
  leave(write_all(other, copy, size) ? 0 : 9);
}

static double monotonic(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

// A timerfd and a POSIX timer each expire once, and not early.
static void run_time(char** unused) {
  const struct itimerspec soon = {.it_value = {0, 20000000}};
  struct pollfd ready = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
  timer_t timer;
  catch (SIGALRM);
  if (ready.fd < 0 || timer_create(CLOCK_MONOTONIC, NULL, &timer) != 0) leave(9);
  hello();
  for (int round = 1; round <= 200; ++round) {
    const double began = monotonic();
    uint64_t expirations = 0;
    if (timerfd_settime(ready.fd, 0, &soon, NULL) != 0 || timer_settime(timer, 0, &soon, NULL) != 0) leave(9);
    for (int tries = 0; tries < 100 && !expirations; ++tries) {
      if (poll(&ready, 1, 100) == 1 && read(ready.fd, &expirations, 8) != 8) leave(9);
    }
    const double took = monotonic() - began;
    for (int tries = 0; tries < 1000 && received[SIGALRM] < round; ++tries) nap(10);
    if (expirations != 1 || received[SIGALRM] != round || took < 0.0199) {
      say("wrong timer round %d had %d expirations and %d signals after %.4f s", round, (int)expirations,
          received[SIGALRM] - round + 1, took);
      break;
    }
  }
  say("checked timer");
  leave(0);
}

static pthread_mutex_t* shared_mutex(void) {
  const int fd = open_in_work("mutex", O_RDWR);
  if (ftruncate(fd, 4096) != 0) leave(9);
  void* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (page == MAP_FAILED) leave(9);
  return page;
}

// It ends with the mutex still locked, if its node does not end first.
static void run_own(char** unused) {
  pthread_mutex_t* mutex = shared_mutex();
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  hello();
  if (pthread_mutex_init(mutex, &kind) != 0 || pthread_mutex_lock(mutex) != 0) leave(9);
  say("locked");
  nap(4000);
  leave(0);
}

static void run_succeed(char** unused) {
  pthread_mutex_t* mutex = shared_mutex();
  int result = EBUSY;
  hello();
  for (int k = 0; k < 50 && (result = pthread_mutex_trylock(mutex)) == EBUSY; ++k) nap(100);
  say("tried %s", result ? strerrorname_np(result) : "0");
  leave(0);
}

static void run_trace(char** unused) {
  hello();
  say("traced %d", ptrace(PTRACE_TRACEME, 0, 0, 0) == 0 ? 0 : errno);
  leave(0);
}

int main(int count, char** words) {
  static const struct {
    const char* name;
    void (*run)(char**);
  } modes[] = {
      {"receive", run_receive}, {"send", run_send},       {"work", run_work},     {"hop", run_hop},
      {"tick", run_tick},       {"reap", run_reap},       {"nap", run_nap},       {"orphan", run_orphan},
      {"groups", run_groups},   {"churn", run_churn},     {"write", run_write},   {"lines", run_lines},
      {"pour", run_pour},       {"drink", run_drink},     {"hold", run_hold},     {"leave", run_leave},
      {"keep", run_keep},       {"outlive", run_outlive}, {"serve", run_serve},   {"call", run_call},
      {"talk", run_talk},       {"swell", run_swell},     {"span", run_span},     {"contend", run_contend},
      {"append", run_append},   {"number", run_number},   {"scribe", run_scribe}, {"time", run_time},
      {"own", run_own},         {"succeed", run_succeed}, {"trace", run_trace}};
  if (count < 5) return 2;
  snprintf(name, sizeof name, "%s", words[2]);
  snprintf(parent, sizeof parent, "%s", words[3]);
  line = atol(words[4]);
  for (size_t k = 0; k < sizeof modes / sizeof *modes; ++k) {
    if (strcmp(words[1], modes[k].name) == 0) modes[k].run(words + 5);
  }
  return 2;
}
