# A parked frame is sent a signal that it catches, and then SIGTERM. Its input then changes. It ends with 143, and is not rendered.
# In the control the first signal is left out.
install -dm1777 scratch
vp cluster up --nodes 4 --tag 4=big --scratch /mnt/scratch >/dev/null
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void resize(int number) {}
int main(void) {
  signal(SIGWINCH, resize);
  if (access("go", F_OK) != 0) dprintf(1, "%d\n", getpid());
  while (access("go", F_OK) != 0) usleep(50000);
  dprintf(1, "rendered\n");
}
END
echo old >scene
start shot vp run -c 'need -t big --retry 2 --evict park -i scene ./frame'
await said shot .
frame=$(cat shot.out)
vp drain --deadline 6 4
await listed "any(.pid == $frame and .state == \"queued\")"
trigger vp kill -s WINCH "$frame"
vp kill "$frame"
echo mended >scene
touch go
vp undrain 4
finish shot 20
expect 143 "$frame"
