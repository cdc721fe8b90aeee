# SIGTERM is waiting behind SIGUSR1, whose handler blocks all signals and exits without delay. SIGTERM still reaches its own handler.
# The control is plain Linux.
trigger cluster 1
build program <<'END'
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>
static void save(int number) {
  if (write(1, "saved\n", 6) != 6) _exit(1);
}
static void leave(int number) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  _exit(0);
}
int main(void) {
  signal(SIGUSR1, leave);
  signal(SIGTERM, save);
  const pid_t child = fork();
  while (child == 0) pause();
  if (kill(child, SIGSTOP) != 0 || waitpid(child, NULL, WUNTRACED) != child) return 1;
  return kill(child, SIGUSR1) != 0 || kill(child, SIGTERM) != 0 || kill(child, SIGCONT) != 0 || wait(NULL) != child;
}
END
try program 20 $(either 'vp run' '') ./program
expect 0 saved
