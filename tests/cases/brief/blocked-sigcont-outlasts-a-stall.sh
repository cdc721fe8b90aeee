# A SIGCONT that a program has blocked is still there for it after the cluster has stalled for longer than a lease.
# In the control nothing stalls.
cluster 3
build program <<'END'
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGCONT);
  sigprocmask(SIG_BLOCK, &wanted, NULL);
  dprintf(1, "%d\n", getpid());
  while (access("go", F_OK) != 0) usleep(50000);
  return sigtimedwait(&wanted, NULL, &(struct timespec){3}) == SIGCONT ? 0 : 9;
}
END
start program vp run ./program
await said program .
vp kill -s CONT "$(cat program.out)"
sleep 0.5
trigger vp cluster pause 1-3
sleep 6
trigger vp cluster resume 1-3
touch go
finish program 20
[ "$status" != 9 ] || fail "kill succeeded, but the program never got its SIGCONT"
[ "$status" = 0 ] || fail "$seen"
