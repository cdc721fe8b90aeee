// Ctrl-Z stops a real shell that is just starting a command, so that the prompt comes back.
// As in dash, the parent blocks all signals during its vfork. The control uses fork, since Linux has the same
// race in a far shorter gap.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void give_up(int signal) { (void)signal; }

int main(void) {
  int born[2], pressed[2], status = 0;
  char byte = 0;
  const char* control = getenv("CONTROL");
  if (pipe(born) != 0 || pipe(pressed) != 0) return 2;
  const pid_t shell = fork();
  if (shell == 0) {
    sigset_t all;
    setpgid(0, 0), signal(SIGTSTP, SIG_DFL), sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    const pid_t command = control != NULL && *control != 0 ? fork() : vfork();
    sigprocmask(SIG_UNBLOCK, &all, NULL);
    if (command == 0 && write(born[1], &byte, 1) == 1 && read(pressed[0], &byte, 1) == 1)
      execlp("sleep", "sleep", "60", NULL);
    _exit(wait(NULL) < 0);
  }
  if (read(born[0], &byte, 1) != 1 || kill(-shell, SIGTSTP) != 0 || write(pressed[1], &byte, 1) != 1)
    return 2;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = give_up}, NULL), alarm(12);
  waitpid(shell, &status, WUNTRACED);
  kill(-shell, SIGKILL);
  puts(WIFSTOPPED(status) ? "ok" : "the shell never stopped");
}
