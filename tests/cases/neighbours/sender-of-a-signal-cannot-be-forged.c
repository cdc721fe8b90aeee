// A process cannot send another a signal that claims to come from kill(), with a sender of its own choosing.
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
  pid_t victim = fork();
  if (victim < 0) return 2;
  if (victim == 0) return sleep(1);
  siginfo_t forged = {.si_code = SI_USER};
  puts(syscall(SYS_rt_sigqueueinfo, victim, SIGURG, &forged) < 0 && errno == EPERM ? "ok"
                                                                                   : "it was not refused");
}
