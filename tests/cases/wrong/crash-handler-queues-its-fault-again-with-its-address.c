// A crash handler that queues its signal again keeps the code and the address of the fault. And a code of the
// sender's own reaches another process.
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  siginfo_t got, fault = {.si_signo = SIGSEGV, .si_code = SEGV_ACCERR};
  fault.si_addr = &all;
  if (syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGSEGV, &fault) != 0) return 1;
  if (sigwaitinfo(&all, &got) != SIGSEGV || got.si_code != SEGV_ACCERR || got.si_addr != &all)
    return puts("the fault has changed") < 0;

  const pid_t child = fork();
  if (child == 0) _exit(sigwaitinfo(&all, &got) != SIGUSR1 || got.si_code != SI_MESGQ || got.si_int != 7);
  siginfo_t message = {.si_signo = SIGUSR1, .si_code = SI_MESGQ};
  message.si_int = 7;
  int status = 0;
  if (syscall(SYS_rt_sigqueueinfo, child, SIGUSR1, &message) != 0 || wait(&status) != child) return 1;
  puts(status == 0 ? "ok" : "the code has changed");
}
