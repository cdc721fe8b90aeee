# An edge-triggered epoll target that has been reported is not reported again after a move.
build loop <<'END'
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
int main(void) {
	int ends[2], poller = epoll_create1(0);
	struct epoll_event event = {EPOLLIN | EPOLLET};
	if (pipe(ends) || epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &event) || write(ends[1], "", 1) != 1) return 2;
	if (epoll_wait(poller, &event, 1, 0) != 1) return 2;
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	puts(epoll_wait(poller, &event, 1, 0) == 0 ? "once" : "twice");
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./loop
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 once
