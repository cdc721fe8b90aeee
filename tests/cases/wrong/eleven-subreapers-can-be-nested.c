// Eleven processes in a line each become a subreaper. When all but the first have ended, it adopts the
// orphan.
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int born[2], status, is_adopted = 0;
  char byte;
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || pipe(born) != 0) return 2;
  if (fork() == 0) {
    for (int depth = 0; depth < 10; ++depth) {
      if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) dprintf(1, "subreaper %d was refused\n", depth + 2);
      if (fork() != 0) close(born[1]), _exit(read(born[0], &byte, 1));
    }
    close(born[1]), sleep(2), _exit(7);
  }
  close(born[1]);
  while (wait(&status) > 0) is_adopted |= WEXITSTATUS(status) == 7;
  puts(is_adopted ? "ok" : "the orphan went elsewhere");
}
