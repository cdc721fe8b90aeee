# A POSIX timer whose signal is blocked counts all its expiries, also those before a move.
build counter <<'END'
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
	sigset_t alarm;
	siginfo_t info;
	timer_t timer;
	struct timespec began, now;
	sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), sigprocmask(SIG_BLOCK, &alarm, NULL);
	timer_create(CLOCK_MONOTONIC, NULL, &timer);
	timer_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 10000000}}, NULL);
	clock_gettime(CLOCK_MONOTONIC, &began);
	sleep(2);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	clock_gettime(CLOCK_MONOTONIC, &now);
	sigwaitinfo(&alarm, &info);
	puts(info.si_overrun + 2 >= (now.tv_sec - began.tv_sec - 1) * 100 ? "all" : "too few");
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./counter
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 all
