# An operator stops a program through its real PID. Meanwhile vp sends it SIGWINCH, as when its terminal is resized.
# SIGCONT for the real PID continues it. Control: there is no other signal.
build ticker <<'END'
#include <unistd.h>
int main(void) {
	while (write(1, "tick\n", 5) == 5) usleep(20000);
}
END
cluster 1
start job vp run ./ticker
await said job tick
kill -s STOP "$(pgrep -x ticker)"
within 5 listed 'all(.state == "stopped")' || true
trigger vp kill -s WINCH "$(vp ps --json | jq '.[0].pid')"
sleep 0.5
ticks=$(wc -l <job.out)
kill -s CONT "$(pgrep -x ticker)"
within 15 eval '(($(wc -l <job.out) > ticks + 10))' || fail "it stays stopped"
