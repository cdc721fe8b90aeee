# The only reader of a program's pipe is lost with its node. The program collects it, and then writes.
# That write gets EPIPE, even if another node is slow just then.
cluster 6
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int ends[2];
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    execlp("vsh", "vsh", "-c", "migrate 5 && echo $$ >reader && exec sleep 100", NULL);
  }
  close(ends[0]);
  if (wait(NULL) < 0) return 2;
  puts(write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
start job env VP_NODE=4 vp run --place here ./writer
await test -s reader
sleep 1
vp cluster degrade 6 --delay 300
if control; then vp kill -s KILL "$(cat reader)"; else vp cluster kill 5; fi
finish job 30
expect 0 refused
