# A program waits in vfork for a child that blocks before its exec, as one that opens a FIFO does. No node has failed,
# so `vp migrate` moves the program or refuses, and does not ask for a retry. Control: the child has exited.
cluster 4
build parent <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
  dprintf(1, "%d\n", getpid());
  if (vfork() == 0) {
    close(creat("forked", 0600));
    if (count > 1) pause();
    _exit(0);
  }
  sleep(1000);
}
END
start shot env VP_NODE=1 vp run --place here ./parent $(either block "")
await said shot .
await test -e forked
try move 40 vp migrate "$(cat shot.out)" 2
[[ $status = [01] ]] || fail "$seen"
