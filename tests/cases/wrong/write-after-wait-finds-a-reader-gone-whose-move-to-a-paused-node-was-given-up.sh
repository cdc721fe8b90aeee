# The only reader of a program's pipe is being moved to a node that is paused while it has a copy. The reader runs on where it was, and exits.
# The program collects it, and then writes. That write gets EPIPE. Control: the reader is not moved.
cluster 6
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char**) {
  if (count > 1) {
    // So many mappings take a while to restore.
    for (int i = 0; i < 8000; ++i) mmap(NULL, 4096, i % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fprintf(stderr, "%d\n", getpid());
    while (access("go", F_OK) != 0) usleep(10000);
    return 0;
  }
  int ends[2], status;
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    dup2(ends[0], 0);
    close(ends[0]);
    execlp("vsh", "vsh", "-c", "migrate 6; exec ./writer reader", NULL);
  }
  close(ends[0]);
  if (wait(&status) < 0) return 2;
  printf("%x %s\n", status, write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
start job env VP_NODE=4 vp run --place here ./writer
await test -s job.err
daemon=$(pgrep -f "vpd .*node-5.toml")
trigger start move env VP_NODE=3 vp migrate "$(cat job.err)" 5
control || until pgrep -x vpd-spawner -P "$daemon" >/dev/null || ended move; do :; done
vp cluster pause 5
touch go
within 2 ended job || true
vp cluster resume 5
finish job 30
expect 0 '0 refused'
