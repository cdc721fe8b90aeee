# An operator sends SIGSTOP to a program's real PID, and then its job is stopped with `vp kill`. Its node stalls, not long enough to be declared dead.
# Nobody has sent SIGCONT, so the program stays stopped. Control: no stall.
build ticker <<'END'
#include <unistd.h>
int main(void) {
	while (write(1, "tick\n", 5) == 5) usleep(20000);
}
END
cluster 1
start job vp run ./ticker
await said job tick
pid=$(vp ps --json | jq '.[0].pid')
kill -s STOP "$(pgrep -x ticker)"
sleep 1
vp kill -s STOP "$pid"
await listed 'all(.state == "stopped")'
trigger vp cluster pause 1
trigger await eval 'grep -q "^State:.T" /proc/$(pgrep -x vpd-agent)/status'
trigger vp cluster resume 1
sleep 2
listed 'length == 1 and all(.state == "stopped")' || fail "it runs again: $(vp ps --json | jq -c '[.[].state]')"
