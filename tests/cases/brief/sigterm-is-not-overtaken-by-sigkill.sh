# A program with no handlers that is sent SIGTERM and then SIGKILL dies of the first, though it is being moved.
# One that blocks SIGTERM, or was stopped before it, dies of the second. The control runs on plain Linux.
trigger cluster 4
build parent <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  FILE* mover = fopen("moves", "w");
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  int wrong[3] = {0};
  for (int i = 0; i < 300; ++i) {
    int status, kind = i % 3;
    sigprocmask(kind == 1 ? SIG_BLOCK : SIG_UNBLOCK, &term, NULL);
    pid_t child = fork();
    if (child == 0) _exit(pause());
    if (kind == 2 && kill(child, SIGSTOP) == 0) waitpid(child, &status, WUNTRACED);
    usleep(10000);
    fprintf(mover, "%d 2\n", child);
    fflush(mover);
    usleep(500 + i % 20 * 200);
    if (kill(child, SIGTERM) != 0 || kill(child, SIGKILL) != 0) return 1;
    waitpid(child, &status, 0);
    wrong[kind] += status != (kind == 0 ? SIGTERM : SIGKILL);
  }
  printf("%d %d %d wrong\n", wrong[0], wrong[1], wrong[2]);
}
END
: >moves
trigger start mover sh -c 'tail -f -s 0.001 moves | vp migrate -'
try parent 60 env VP_NODE=1 $(either 'vp run --place here' '') ./parent
expect 0 "0 0 0 wrong"
