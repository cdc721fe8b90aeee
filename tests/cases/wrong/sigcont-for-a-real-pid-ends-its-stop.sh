# A program with two threads is stopped through its real PID, and listed so. SIGCONT continues it and runs its handler
# once, whether it is sent to the real PID or through vp, and also after a move. Control: vp sends every signal.
build ticker <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void say(int signal) { (void)!write(2, "continued\n", 10); }
static void* tick(void* unused) {
	while (write(1, "tick\n", 5) == 5) usleep(20000);
	return unused;
}
int main(void) {
	pthread_t thread;
	setpgid(0, 0), signal(SIGCONT, say), pthread_create(&thread, NULL, tick, NULL);
	dprintf(2, "%d\n", getpid());
	for (;;) pause();
}
END
cluster 2
export VP_NODE=1
start job vp run --place here -c './ticker & wait'
await grep -qs . job.err
pid=$(head -n 1 job.err)
is_stopped() { [ "$(vp ps --pid "$pid" --json | jq -r '.[0].state')" = stopped ]; }
has_one_copy() { [ "$(pgrep -cx ticker)" = 1 ]; }
inside() { vp kill -s "$1" "$pid"; }
outside() { if control; then inside "$1"; else kill -s "$1" "$(pgrep -x ticker)"; fi; }
rounds=0
stop_and_continue() {
	outside "$1"
	within 20 is_stopped || fail "SIG$1 does not stop it"
	eval "${3:-}"
	local ticks=$(wc -l <job.out)
	"$2" CONT
	rounds=$((rounds + 1))
	within 20 eval '(($(wc -l <job.out) > ticks + 10))' || fail "it stays stopped in round $rounds"
	within 20 eval '(($(grep -c continued job.err) >= rounds))' || fail "its handler does not run in round $rounds"
}
stop_and_continue STOP outside
stop_and_continue STOP inside
stop_and_continue TSTP outside
stop_and_continue STOP outside 'vp migrate "$pid" 2; await has_one_copy'
[ "$(grep -c continued job.err)" = $rounds ] || fail "$(grep -c continued job.err) SIGCONTs came, of $rounds"
