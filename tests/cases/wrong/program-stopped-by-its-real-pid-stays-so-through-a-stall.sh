# A program that an operator has stopped with SIGTSTP for its real PID stays stopped through a stall of its node, which lapses the lease. Control: no stall.
build ticker <<'END'
#include <unistd.h>
int main(void) { setpgid(0,0);
	while (write(1, "tick\n", 5) == 5) usleep(20000);
}
END
cluster 1
start job vp run -c './ticker & wait'
await said job tick
kill -s TSTP "$(pgrep -x ticker)"
await listed 'any(.state == "stopped")'
trigger vp cluster pause 1
trigger await eval 'grep -q "^State:.T" /proc/$(pgrep -x vpd-agent)/status'
trigger vp cluster resume 1
sleep 2
listed 'any(.state == "stopped")' || fail "it runs again: $(vp ps --json | jq -c '[.[].state]')"
