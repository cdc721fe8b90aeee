# The only reader of a program's pipe is a real program on another node, which exits. The writer collects it, and then writes.
# That write gets EPIPE, even while the client has yet to take another process's output from there. Control: the client is not stopped.
cluster 3
build writer <<'END'
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int ends[2], status;
  signal(SIGPIPE, SIG_IGN);
  if (pipe2(ends, O_CLOEXEC) != 0) return 2;
  if (fork() == 0) {
    dup2(ends[0], 0);
    execlp("vsh", "vsh", "-c", "migrate 2; exec dash -c ': >ready; until [ -e go ]; do :; done'", NULL);
    _exit(2);
  }
  close(ends[0]);
  if (wait(&status) < 0 || status != 0) return 2;
  const int taken = write(ends[1], "late\n", 5) >= 0 || errno != EPIPE;
  close(creat("over", 0600));
  puts(taken ? "taken" : "refused");
}
END
cat >shot.sh <<'END'
{ migrate 2; until [ -e print ]; do sleep 0.1; done; echo busy >&2; until [ -e over ]; do sleep 0.1; done; } &
./writer
END
start job env VP_NODE=3 vp run --place here shot.sh
await test -e ready
trigger signal STOP job
touch print
sleep 1 # Nothing shows that the sibling has printed, since all that it does next waits for the client.
touch go
within 10 test -e over || true
signal CONT job
finish job 30
expect 0 refused
