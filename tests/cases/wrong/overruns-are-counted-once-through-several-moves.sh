# A timer's signal is taken through a signalfd, and is then left pending during three moves. Its expiries are counted once each,
# and timer_getoverrun agrees with the signal, also after a later move. Control: the program stays.
build counter <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <time.h>
#include <unistd.h>
static long due(struct timespec began) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return ((now.tv_sec - began.tv_sec) * 1000000000 + now.tv_nsec - began.tv_nsec) / 10000000 + 1;
}
int main(void) {
	sigset_t alarm;
	struct signalfd_siginfo first, second;
	timer_t timer;
	struct timespec began;
	sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), sigprocmask(SIG_BLOCK, &alarm, NULL);
	const int signals = signalfd(-1, &alarm, 0);
	timer_create(CLOCK_MONOTONIC, NULL, &timer);
	clock_gettime(CLOCK_MONOTONIC, &began);
	timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0, 10000000}, began}, NULL);
	if (usleep(300000) != 0 || read(signals, &first, sizeof first) < 0 || sleep(3) != 0) return 2;
	dprintf(2, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	const int last = timer_getoverrun(timer);
	const long least = due(began) - 250;
	if (read(signals, &second, sizeof second) < 0) return 2;
	const long counted = 2 + first.ssi_overrun + second.ssi_overrun;
	puts(counted < least ? "too few" : counted > due(began) ? "too many" : "all");
	puts(last == first.ssi_overrun && timer_getoverrun(timer) == second.ssi_overrun ? "agreed" : "differed");
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./counter
await grep -q . job.err
for node in 2 1 2; do trigger vp migrate "$(head -n 1 job.err)" $node; done
touch go
finish job 30
expect 0 "all agreed"
