// A pidfd has no bytes, so a splice from it gives an error, and does not wait.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
  const pid_t child = fork();
  if (child == 0) _exit(pause());
  int ends[2];
  const int handle = syscall(SYS_pidfd_open, child, 0);
  if (handle < 0 || pipe(ends) != 0) return 2;
  puts(splice(handle, NULL, ends[1], NULL, 1, 0) < 0 ? "ok" : "it gave no error");
  return kill(child, SIGKILL);
}
