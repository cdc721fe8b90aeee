# A program has heard of one edge and not yet of another, nor of a one-shot. It can move, and then hears of those two only.
build loop <<'END'
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>
static int poller;
static void watch(unsigned kind, unsigned tag) {
	epoll_ctl(poller, EPOLL_CTL_ADD, eventfd(1, 0), &(struct epoll_event){EPOLLIN | kind, {.u32 = tag}});
}
int main(void) {
	struct epoll_event events[4];
	poller = epoll_create1(0);
	watch(EPOLLET, 1);
	if (epoll_wait(poller, events, 4, 0) != 1) return 2;
	watch(EPOLLET, 20), watch(EPOLLONESHOT, 300);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	int heard = 0;
	for (int i = epoll_wait(poller, events, 4, 0); i-- > 0;) heard += events[i].data.u32;
	printf("%d %d\n", heard, epoll_wait(poller, events, 4, 0));
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./loop
await grep -q . job.err
for node in 2 1; do trigger vp migrate "$(head -n 1 job.err)" $node; done
touch go
finish job 10
expect 0 "320 0"
