# USR1, USR1 and USR2 reach a real program's handlers in that order, though each opens a log and appends a line, and the log is kept
# on a machine that is cut off for a moment. The control has no cut.
machines 3
build receiver <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int count;
static void note(int number) {
  int log = open("log", O_WRONLY | O_APPEND);
  dprintf(log, "%d\n", number);
  close(log);
  ++count;
}
int main(void) {
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  if (fork() == 0) {
    pid_t parent = getppid();
    close(creat("ready", 0666));
    while (access("go", F_OK) != 0) usleep(10000);
    return kill(parent, SIGUSR1) || kill(parent, SIGUSR1) || kill(parent, SIGUSR2);
  }
  while (count < 3) usleep(10000);
}
END
start job on 1 vp run --place here -c 'exec 3>>log; (migrate 2; exec ./receiver) && cat log'
await test -e ready
trigger unplug 1
touch go
trigger sleep 2
heal
finish job 40
expect 0 "10 10 12"
