# A program has moved, and its pipe has followed the only reader. That reader exits while the cluster waits for a silent node.
# The program collects it, and then writes. That write gets EPIPE. Control: no node fails.
cluster 8
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
build writer <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  int ends[2];
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    execlp("vsh", "vsh", "-c", words[1], NULL);
  }
  close(ends[0]);
  if (wait(NULL) < 0) return 2;
  puts(write(ends[1], "late\n", 5) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
start job env VP_NODE="$1" vp run --place here ./writer "migrate $2; echo \$PPID >writer.pid; until [ -e end ]; do sleep 0.05; done"
await test -s writer.pid
await vp migrate "$(cat writer.pid)" "$3"
sleep 1
crashed=$(vp cluster status --json | jq ".[] | select(.node == $5).pid")
is_down() { VP_NODE=$1 vp nodes --json | jq -e "any(.node == $2 and .state == \"down\")" >/dev/null; }
trigger vp cluster pause "$4"
trigger kill -KILL "$crashed"
trigger await is_down "$1" "$5"
touch end
finish job 40
expect 0 refused
