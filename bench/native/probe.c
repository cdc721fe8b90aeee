// probe spin: a fixed amount of arithmetic. probe calls: the cost of single calls. Both print their own
// timings. probe gaps: prints its PID, and at SIGTERM, each stretch in which it did not run because it
// changed node.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void spin(void) {
  const double began = now();
  volatile unsigned long state = 1;
  for (long i = 0; i < 500000000; ++i) state = state * 6364136223846793005 + 1;
  printf("spin %f\n", now() - began);
}

#define TIME(name, times, statement)                      \
  do {                                                    \
    const double began = now();                           \
    for (int i = 0; i < (times); ++i) statement;          \
    printf("%s %.9f\n", name, (now() - began) / (times)); \
  } while (0)

static void run_true(void) {
  if (vfork() == 0) execl("/bin/true", "true", NULL), _exit(1);
  wait(NULL);
}

static void do_nothing(int signal) { (void)signal; }

static void calls(void) {
  const int zero = open("/dev/zero", O_RDONLY);
  char byte;
  TIME("getuid", 1000000, syscall(SYS_getuid));
  TIME("getpid", 1000000, syscall(SYS_getpid));
  signal(SIGUSR1, do_nothing);
  TIME("signal-itself", 100000, kill(getpid(), SIGUSR1));
  TIME("read", 10000, (void)!read(zero, &byte, 1));
  TIME("write", 10000, (void)!write(STDERR_FILENO, "\n", 1));
  TIME("usleep", 2000, usleep(100));
  TIME("fork+exec+wait", 500, run_true());
}

static volatile sig_atomic_t is_finished;
static void finish(int signal) { is_finished = signal; }

// A move gives it a new real PID, which the machine's own /proc shows.
static void gaps(void) {
  char last[16] = "", current[16] = "";
  const char* self = access("/proc/.real", F_OK) == 0 ? "/proc/.real/self" : "/proc/self";
  signal(SIGTERM, finish);
  dprintf(STDOUT_FILENO, "%d\n", getpid());
  for (double earlier = now(), before = earlier; !is_finished; earlier = before, before = now()) {
    memset(current, 0, sizeof current);
    if (readlink(self, current, sizeof current - 1) < 0) return;
    if (last[0] != 0 && strcmp(last, current) != 0) printf("%f\n", now() - earlier);
    strcpy(last, current);
  }
}

int main(int count, char** arguments) {
  if (count != 2) return 2;
  if (strcmp(arguments[1], "spin") == 0) spin();
  if (strcmp(arguments[1], "calls") == 0) calls();
  if (strcmp(arguments[1], "gaps") == 0) gaps();
}
