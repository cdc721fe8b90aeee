// The signal for a finished POSIX AIO request has the code SI_ASYNCIO, which the handler in aio(7) checks.
#include <aio.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>

int main(void) {
  char byte;
  sigset_t done;
  siginfo_t info;
  sigemptyset(&done);
  sigaddset(&done, SIGUSR1);
  sigprocmask(SIG_BLOCK, &done, NULL);
  struct aiocb request = {.aio_fildes = open("/dev/zero", O_RDONLY), .aio_buf = &byte, .aio_nbytes = 1};
  request.aio_sigevent = (struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
  if (aio_read(&request) != 0 || sigwaitinfo(&done, &info) != SIGUSR1) return 1;
  puts(info.si_code == SI_ASYNCIO ? "ok" : "it has another code");
}
