# Two parked frames are sent a signal and then SIGTERM. The one that ignores the first ends while it is parked.
# The one that catches the first gets it when it goes on, and ends after that. In the control they are not parked.
install -dm1777 scratch
vp cluster up --nodes 4 --cores 2 --tag 4=big --scratch /mnt/scratch >/dev/null
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void save(int number) {
  if (write(1, "saved\n", 6) != 6) _exit(1);
}
int main(void) {
  signal(SIGHUP, SIG_IGN);
  signal(SIGCHLD, save);
  dprintf(1, "%d\n", getpid());
  for (;;) pause();
}
END
for name in deaf heedful; do
	start "$name" vp run -c 'need -t big --retry 2 --evict park ./frame'
	await said "$name" .
done
deaf=$(cat deaf.out) heedful=$(cat heedful.out)
trigger vp drain --deadline 6 4
trigger listed "map(select((.pid == $deaf or .pid == $heedful) and .state == \"queued\")) | length == 2"
vp kill -s CHLD "$heedful"
vp kill "$heedful"
for first in HUP WINCH CONT; do vp kill -s "$first" "$deaf"; done
vp kill "$deaf"
finish deaf 20
expect 143 "$deaf"
trigger vp undrain 4
finish heedful 20
expect 143 "$heedful saved"
