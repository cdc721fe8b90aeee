# The only reader of a program's pipe is moved from a node whose link is slow, while its child stays there. Both exit. The program collects the reader, and then writes.
# That write gets EPIPE. Control: no link is slow.
cluster 6
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int ends[2], status;
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    dup2(ends[0], 0);
    close(ends[0]);
    execlp("vsh", "vsh", "-c", "migrate 5; echo $$ >&2; sleep 0.3; read -r line", NULL);
  }
  close(ends[0]);
  if (write(ends[1], "early\n", 6) < 0 || wait(&status) < 0) return 2;
  printf("%x %s\n", status, write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
trigger vp cluster degrade 5 --delay 100
for _ in 1 2 3; do
	rm -f job.err
	start job env VP_NODE=4 vp run --place here ./writer
	until [ -s job.err ]; do sleep 0.01; done
	VP_NODE=3 vp migrate "$(cat job.err)" 6 || true
	finish job 30
	expect 0 '0 refused'
done
