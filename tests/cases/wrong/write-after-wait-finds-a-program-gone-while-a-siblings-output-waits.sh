# The only reader of a program's pipe is a real program on the same node, which exits. The writer collects it, and then writes.
# That write gets EPIPE, even while the client has yet to take another process's output. Control: the client is not stopped.
cluster 3
build writer <<'END'
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int taken = 0;
  signal(SIGPIPE, SIG_IGN);
  close(creat("ready", 0600));
  while (access("go", F_OK) != 0) usleep(10000);
  for (int round = 0; round < 50 && !taken; ++round) {
    int ends[2], status;
    if (pipe2(ends, O_CLOEXEC) != 0) return 2;
    if (fork() == 0) {
      dup2(ends[0], 0);
      execlp("vsh", "vsh", "-c", "exec head -n 1 >/dev/null", NULL);
      _exit(2);
    }
    close(ends[0]);
    if (write(ends[1], "early\n", 6) != 6 || wait(&status) < 0 || status != 0) return 2;
    taken = write(ends[1], "late\n", 5) >= 0 || errno != EPIPE;
    close(ends[1]);
    usleep(100000);
  }
  close(creat("over", 0600));
  puts(taken ? "taken" : "refused");
}
END
cat >shot.sh <<'END'
until [ -e over ]; do echo busy >&2; sleep 0.1; done &
./writer
END
start job env VP_NODE=3 vp run --place here shot.sh
await test -e ready
trigger signal STOP job
touch go
within 15 test -e over || true
signal CONT job
finish job 30
expect 0 refused
