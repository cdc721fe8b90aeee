# USR1, USR1 and USR2 reach a real program's handlers in that order, though each prints a line, and the link to the client is broken
# meanwhile. The control keeps the link.
machines 3
workstation
build receiver <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int count;
static void note(int number) {
  dprintf(1, "%d\n", number);
  ++count;
}
int main(void) {
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  if (fork() == 0) {
    pid_t parent = getppid();
    close(creat("ready", 0666));
    while (access("go", F_OK) != 0) usleep(10000);
    if (kill(parent, SIGUSR1) || kill(parent, SIGUSR1) || kill(parent, SIGUSR2)) return 1;
    return creat("sent", 0666) < 0;
  }
  while (count < 3) usleep(10000);
}
END
start job on 9 bash -o pipefail -c 'vp run --place here ./receiver | cat'
await test -e ready
trigger unplug 9
touch go
await test -e sent
trigger sleep 3
heal
finish job 40
expect 0 "10 10 12"
