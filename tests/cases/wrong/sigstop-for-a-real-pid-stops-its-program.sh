# An operator who sends SIGSTOP to a program's real PID stops it, and SIGCONT continues it. Control: plain Linux.
build ticker <<'END'
#include <unistd.h>
int main(void) {
	while (write(1, "tick\n", 5) == 5) usleep(20000);
}
END
trigger cluster 1
start job $(either 'vp run' env) ./ticker
await said job tick
kill -s STOP "$(pgrep -x ticker)"
sleep 1
before=$(wc -l <job.out)
within 3 eval '(($(wc -l <job.out) > before + 20))' && fail "the program runs on" || true
kill -s CONT "$(pgrep -x ticker)"
within 10 eval '(($(wc -l <job.out) > before + 20))' || fail "it stays stopped"
