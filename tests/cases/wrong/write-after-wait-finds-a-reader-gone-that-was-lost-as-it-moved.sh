# The only readers of some programs' pipes are on their way to a node, or just there, when it is lost.
# Each program collects its reader, and then writes. Every such write gets EPIPE.
cluster 6
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  int ends[2], status;
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    dup2(ends[0], 0);
    close(ends[0]);
    execlp("vsh", "vsh", "-c", "migrate 5 2>/dev/null && [ $(whereami) = 5 ] && echo >>arrived && exec sleep 100", NULL);
  }
  close(ends[0]);
  if (write(ends[1], "early\n", 6) < 0 && errno != EPIPE) return 2;
  if (wait(&status) < 0) return 2;
  printf("%s %x %s\n", words[1], status, write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
vp cluster degrade 5 --delay 200
vp cluster degrade 6 --delay 300
start job env VP_NODE=4 vp run --place here -c 'for k in $(seq 25); do ./writer $k >>results & [ $k != 20 ] || : >ready; sleep 0.08; done; wait'
await test -e ready
have_all_arrived() { [ "$(cat arrived 2>/dev/null | wc -l)" = 25 ]; }
if control; then await have_all_arrived; fi
vp cluster kill 5
finish job 30
! grep -q taken results || fail "writes were taken: $(echo $(sort -n results))"
