# A stopped child that is hung up and continued because its parent has exited finds that its parent is now PID 1.
# The link from the parent's machine to the child's loses packets for a second. The control loses none.
machines 4
build family <<'E'
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  if (fork() != 0) return wait(NULL) < 0;
  setpgid(0, 0);
  signal(SIGHUP, SIG_IGN);
  pid_t child = fork();
  if (child == 0) {
    raise(SIGSTOP);
    puts(getppid() == 1 ? "orphan" : "still-the-dead-parents");
    return 0;
  }
  waitpid(child, NULL, WUNTRACED);
  printf("%d %d\n", getpid(), child);
  fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
}
E
start family on 1 vp run --place here ./family
await said family .
read -r parent child <family.out
on 1 vp migrate "$parent" 2
on 1 vp migrate "$child" 4
trigger drop iifname port2 oifname port4
touch go
sleep 1
heal
finish family 30
expect 0 "$parent $child orphan"
