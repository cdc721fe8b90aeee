# The only reader of a program's pipe is lost with its node while another is silent. The program collects it, and only then lets
# another child write. That write gets EPIPE. Control: the reader is killed by a signal.
cluster 7
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  int ends[2], told[2];
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    execlp("vsh", "vsh", "-c", words[1], NULL);
  }
  close(ends[0]);
  if (pipe(told) != 0) return 2;
  if (fork() == 0) {
    char word;
    if (read(told[0], &word, 1) != 1) return 2;
    puts(write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
    return 0;
  }
  return wait(NULL) < 0 || write(told[1], "", 1) != 1 || wait(NULL) < 0;
}
END
start job env VP_NODE="$1" vp run --place here -c './writer "$0" </dev/null >result 2>&1; cat result' "migrate $2 && echo \$\$ >reader && exec sleep 100"
await test -s reader
sleep 1
vp cluster pause "$3"
if control; then vp kill -s KILL "$(cat reader)"; else vp cluster kill "$2"; fi
finish job 40
expect 0 refused
