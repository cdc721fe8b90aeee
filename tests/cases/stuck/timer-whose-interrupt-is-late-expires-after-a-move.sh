# A timerfd has reached its time, but its processor is stalled, as it may be in a virtual machine, so the interrupt that counts
# it comes only while the program is being moved. The program still gets the expiry. No test can delay an interrupt, so a
# stranger keeps everybody off one processor for a while, and then does the counting.
build waiter <<'END'
#include <poll.h>
#include <stdio.h>
#include <sys/timerfd.h>
#include <unistd.h>
int main(void) {
	struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
	fprintf(stderr, "%d %d\n", getpid(), timer.fd);
	while (access("go", F_OK) != 0) usleep(10000);
	puts(poll(&timer, 1, 1000) == 1 ? "expired" : "lost");
}
END
build interrupt <<'END'
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
	struct timespec time;
	return clock_gettime(CLOCK_MONOTONIC, &time), time.tv_sec + time.tv_nsec / 1e9;
}
int main(int count, char** words) {
	const int timer = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, atoi(words[1]), 0), atoi(words[2]), 0);
	cpu_set_t only = {0};
	CPU_SET(sched_getcpu(), &only);
	if (fork() == 0) return usleep(20000), execvp(words[3], words + 3);
	if (sched_setaffinity(0, sizeof only, &only) || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1})) return 2;
	for (const double end = now() + 0.4; now() < end;) {}
	return ioctl(timer, _IOW('T', 0, uint64_t), &(uint64_t){1}) != 0; // TFD_IOC_SET_TICKS
}
END
cluster 3
export VP_NODE=1
start job vp run --place here ./waiter
await grep -q . job.err
read -r pid fd <job.err
if control; then mover=(true); else mover=(vp migrate "$pid" 3); fi
./interrupt "$(pgrep -x waiter)" "$fd" "${mover[@]}"
trigger await listed 'any(.node == 3)'
touch go
finish job 10
expect 0 expired
