# A parked frame is sent SIGUSR1, which it catches, and then Ctrl-C, which cannot wait for room. It gets the first, or its job says that it did not.
# In the control it is not parked.
install -dm1777 scratch
vp cluster up --nodes 4 --tag 4=big --scratch /mnt/scratch >/dev/null
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void save(int number) {
  if (write(1, "saved\n", 6) != 6) _exit(1);
}
int main(void) {
  signal(SIGUSR1, save);
  dprintf(1, "%d\n", getpid());
  for (;;) pause();
}
END
start shot vp run -c 'need -t big --retry 2 --evict park ./frame'
await said shot .
frame=$(cat shot.out)
trigger vp drain --deadline 6 4
trigger listed "any(.pid == $frame and .state == \"queued\")"
vp kill -s USR1 "$frame"
! control || await said shot saved
signal INT shot
finish shot 20
expect 130 "$frame$(grep -q 'before it could handle' shot.err || echo ' saved')"
