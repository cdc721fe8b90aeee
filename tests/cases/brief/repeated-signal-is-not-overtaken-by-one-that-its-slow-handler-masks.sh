# USR2, USR2, USR1 reach a real program's handlers in that order, though the first handler takes 2 s, and masks both. The control's takes 0.1 s.
cluster 2
build receiver <<END
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int got[3], count;
static void note(int number) {
  got[count++] = number;
  if (count == 1) usleep($(either 2000000 100000));
}
int main(void) {
  struct sigaction action = {.sa_handler = note};
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, NULL);
  sigaction(SIGUSR2, &action, NULL);
  dprintf(1, "%d\n", getpid());
  while (count < 3) usleep(10000);
  printf("%d %d %d\n", got[0], got[1], got[2]);
}
END
start receiver vp run ./receiver
await said receiver .
pid=$(cat receiver.out)
try sender 20 vp run -c "kill -12 $pid && kill -12 $pid && kill -10 $pid"
expect 0 ""
finish receiver 20
expect 0 "$pid 12 12 10"
