// usage: replacing WAY
// Reads and writes a real descriptor, which must not be trapped, and then puts a stream of the cluster
// in its place in the way that is named. Copies a line of stdin to stderr.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include "check.h"

enum { calls = 2000 };
static int in, out;
static char line[64];

static long waits(void) {
  struct rusage used;
  CHECK(getrusage(RUSAGE_SELF, &used) == 0);
  return used.ru_nvcsw;
}

static void use_real_descriptors(void) {
  for (int i = 0; i < calls; ++i) CHECK(read(in, line, 1) == 1 && write(out, line, 1) == 1);
}

static void replace(int unused) { CHECK(dup2(0, in) == in && dup2(2, out) == out && unused >= 0); }
static void* replace_in_thread(void* unused) { return replace(0), unused; }

// The read is waiting on a real pipe when the handler replaces that, and is then restarted.
static void replace_in_handler(void) {
  int ends[2];
  CHECK(pipe(ends) == 0 && dup2(ends[0], in) == in);
  CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = replace, .sa_flags = SA_RESTART}, NULL) == 0);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 100000}, NULL) == 0);
}

static void forbid_looking(void) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) == 0);
  use_real_descriptors();
}

static void read_own_signal(void) {
  sigset_t set;
  struct signalfd_siginfo got;
  sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
  const int signals = signalfd(-1, &set, 0);
  CHECK(kill(getpid(), SIGUSR1) == 0 && read(signals, &got, sizeof got) == sizeof got);
  CHECK((pid_t)got.ssi_pid == getpid());
}

int main(int count, char** arguments) {
  CHECK(count == 2 && (in = open("/dev/zero", O_RDONLY)) >= 0 && (out = open("/dev/null", O_WRONLY)) >= 0);
  const long before = waits();
  use_real_descriptors();
  CHECK(waits() - before < calls / 4);  // Each trap is a wait.

  pthread_t thread;
#define BY(name) if (strcmp(arguments[1], name) == 0)
  BY("dup2") replace(0);
  BY("open") close(in), close(out), in = open("/dev/stdin", O_RDONLY), out = open("/dev/stderr", O_WRONLY);
  BY("enlarged") replace(0), fcntl(in, F_SETPIPE_SZ, 1 << 18), fcntl(out, F_SETPIPE_SZ, 1 << 18);
  BY("handler") replace_in_handler();
  BY("thread") pthread_create(&thread, NULL, replace_in_thread, NULL), pthread_join(thread, NULL);
  BY("sandbox") forbid_looking(), replace(0);
  BY("signalfd") read_own_signal(), replace(0);
  do {
    CHECK(read(in, line, 1) == 1 && write(out, line, 1) == 1);
  } while (line[0] != '\n');
}
