# A handler of USR1 waits for USR2. USR1, USR1 and USR2 are sent. USR2 passes the second USR1, as on plain Linux, which is the
# control. To keep their order would hang the program.
build receiver <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int got[3], count;
static void note(int number) {
  got[count++] = number;
  if (count > 1) return;
  dprintf(1, "handling\n");
  while (count == 1) usleep(1000);
}
int main(void) {
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  dprintf(1, "%d\n", getpid());
  while (count < 3) usleep(10000);
  printf("%d %d %d\n", got[0], got[1], got[2]);
}
END
trigger cluster 2
start receiver $(either 'vp run' env) ./receiver
await said receiver .
pid=$(cat receiver.out)
send() { $(either 'vp run' dash) -c "$1"; }
send "kill -10 $pid"
await said receiver handling
send "kill -10 $pid && kill -12 $pid"
finish receiver 20
expect 0 "$pid handling 10 12 10"
