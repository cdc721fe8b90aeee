# A parked frame gets the SIGUSR1 that it was sent, though SIGTERM for its job then ends the wrapper that started it.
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
start shot vp run -c 'need -t big --evict park bash -c "./frame; true"'
await said shot .
frame=$(cat shot.out)
trigger vp drain --deadline 6 4
trigger listed "any(.pid == $frame and .state == \"queued\")"
vp kill -s USR1 "$frame"
vp kill --job "$(vp ps --json | jq ".[] | select(.pid == $frame) | .job")"
trigger vp undrain 4
finish shot 20
expect 143 "$frame saved"
