# A limiter such as cpulimit sends SIGSTOP and SIGCONT to the real PID of a program, one of whose threads takes all signals with sigwait.
# After the last SIGCONT it runs. Control: plain Linux.
build ticker <<'END'
#include <pthread.h>
#include <signal.h>
#include <unistd.h>
static sigset_t all;
static void* take(void* unused) {
	for (int signal;;) sigwait(&all, &signal);
}
int main(void) {
	pthread_t thread;
	sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL), pthread_create(&thread, NULL, take, NULL);
	while (write(1, "tick\n", 5) == 5) usleep(2000);
}
END
build limiter <<'END'
#include <signal.h>
#include <stdlib.h>
#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
int main(int count, char** words) {
	kill(atoi(words[1]), SIGSTOP);
	for (const long end = now() + atoi(words[2]); now() < end;) {}
	return kill(atoi(words[1]), SIGCONT);
}
END
trigger cluster 1
start job $(either 'vp run' env) ./ticker
await said job tick
program=$(pgrep -x ticker)
for round in $(seq 100); do
	./limiter "$program" $((round * 3))
	sleep 0.03
	ticks=$(wc -l <job.out)
	within 10 eval '(($(wc -l <job.out) > ticks + 3))' || fail "it stays stopped in round $round: $(vp ps --json | jq -c '[.[].state]')"
done
