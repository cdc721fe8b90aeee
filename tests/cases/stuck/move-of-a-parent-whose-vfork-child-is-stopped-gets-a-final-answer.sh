# A program waits in vfork for a child that was stopped before its exec, as by Ctrl-Z. No node has failed,
# so `vp migrate` moves the program or refuses, and does not ask for a retry. Control: the child has exited.
cluster 4
build parent <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
  printf("%d\n", getpid());
  fflush(stdout);
  if (vfork() == 0) {
    if (count > 1) kill(getpid(), SIGSTOP);
    _exit(0);
  }
  sleep(1000);
}
END
start shot env VP_NODE=1 vp run --place here ./parent $(either stop "")
await said shot .
trigger await listed 'any(.state == "stopped")'
try move 40 vp migrate "$(cat shot.out)" 2
[[ $status = [01] ]] || fail "$seen"
