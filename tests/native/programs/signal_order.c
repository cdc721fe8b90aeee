// A child sends its parent bursts of mixed signals until stdin ends. The handler must see each once, in
// order, and from that child. Plain Linux merges and reorders them, so this one passes only on the cluster.
#include <poll.h>
#include <signal.h>
#include <sys/wait.h>

#include "check.h"

enum { burst = 50 };
static pid_t sender;
static volatile long handled;
static int receipts[2];

static int nth_signal(long n) {
  const int kinds[] = {SIGUSR1, SIGUSR2, SIGHUP, SIGTERM, SIGUSR1, SIGRTMIN, SIGALRM};
  return kinds[(n * 2654435761 >> 11) % 7];
}

static void handle(int signal, siginfo_t* info, void* context) {
  (void)context;
  const long n = handled;
  CHECK(signal == nth_signal(n) && info->si_pid == sender && info->si_uid == getuid());
  CHECK(n % 3 == 0 ? info->si_code == SI_QUEUE && info->si_value.sival_int == n : info->si_code == SI_USER);
  handled = n + 1;
  if (handled % burst == 0) CHECK(write(receipts[1], "", 1) == 1);
}

static int send_bursts(pid_t parent) {
  struct pollfd input = {STDIN_FILENO, POLLIN, 0};
  long n = 0;
  for (char receipt; poll(&input, 1, 0) == 0;) {
    for (const long end = n + burst; n < end; ++n) {
      CHECK((n % 3 == 0 ? sigqueue(parent, nth_signal(n), (union sigval){.sival_int = n})
                        : kill(parent, nth_signal(n))) == 0);
    }
    CHECK(read(receipts[0], &receipt, 1) == 1);
  }
  return n / burst % 256;
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = handle, .sa_flags = SA_SIGINFO | SA_RESTART};
  for (long n = 0; n < 100; ++n) CHECK(sigaction(nth_signal(n), &action, NULL) == 0);
  int go[2];
  CHECK(pipe(receipts) == 0 && pipe(go) == 0);
  char byte;
  if ((sender = fork()) == 0) return read(go[0], &byte, 1) == 1 ? send_bursts(getppid()) : 1;
  announce(getpid()), announce(sender);
  int status;
  CHECK(write(go[1], "", 1) == 1 && waitpid(sender, &status, 0) == sender && WIFEXITED(status));
  CHECK(handled > 0 && handled % burst == 0 && handled / burst % 256 == WEXITSTATUS(status));
  printf("ok %ld\n", handled);
}
