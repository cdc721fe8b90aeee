# A program with a second thread is stopped by SIGTSTP for its real PID, again and again. Its parent hears of each stop and of
# each SIGCONT, whose handler runs once, whether that comes by the real PID or through vp. Ctrl-C ends such a stop too.
# Control: vp sends every signal.
build frame <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static void say(int signal) { dprintf(1, signal == SIGCONT ? "handled\n" : "interrupted\n"); if (signal == SIGINT) _exit(0); }
static void* spin(void* unused) { for (;;) getppid(); }
int main(void) {
	pthread_t thread;
	signal(SIGINT, SIG_IGN);
	const int child = fork();
	if (child == 0) {
		setpgid(0, 0), signal(SIGCONT, say), signal(SIGINT, say), pthread_create(&thread, NULL, spin, NULL);
		dprintf(2, "%d\n", getpid());
		for (;;) pause();
	}
	for (int status; waitpid(child, &status, WUNTRACED | WCONTINUED) == child;) {
		if (WIFSTOPPED(status)) dprintf(1, "stopped by %d\n", WSTOPSIG(status));
		if (WIFCONTINUED(status)) dprintf(1, "continued\n");
	}
}
END
cluster 1
start job vp run --grace 30 ./frame
await grep -q . job.err
pid=$(cat job.err) real=$(pgrep -nx frame)
through_vp() { vp kill -s "$1" "$pid"; }
by_real_pid() { if control; then through_vp "$1"; else kill -s "$1" "$real"; fi; }
has() { [ "$(grep -c "$2" job.out)" = "$1" ]; }
round=0
for way in by_real_pid through_vp by_real_pid by_real_pid through_vp; do
	round=$((round + 1))
	by_real_pid TSTP
	within 10 has $round 'stopped by 20' || fail "its parent has not heard of stop $round"
	$way CONT
	for news in continued handled; do
		within 10 has $round $news || fail "after SIGCONT $round, $way: $(paste -sd' ' job.out)"
	done
done
for pause in {1..60}; do
	by_real_pid TSTP
	for ((n = 0; n < pause * 5; ++n)); do :; done
	by_real_pid CONT
done
sleep 0.3
within 10 listed 'all(.state != "stopped")' || fail "it stays stopped after a quick SIGCONT"
by_real_pid TSTP
await listed 'any(.state == "stopped")'
signal INT job
finish job 10
said job interrupted || fail "$seen"
