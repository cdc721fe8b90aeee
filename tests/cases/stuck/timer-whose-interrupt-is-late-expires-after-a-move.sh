# A timerfd has reached its time, but the interrupt that counts it is late, as it may be in a virtual machine. It comes while
# the program is being moved, which still gets the expiry. No test can delay an interrupt, so a stranger does its counting.
build waiter <<'END'
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <sys/timerfd.h>
#include <unistd.h>
int main(void) {
	struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
	if (open("nfs/scene", O_RDONLY) < 0) return 2;
	fprintf(stderr, "%d %d\n", getpid(), timer.fd);
	while (access("go", F_OK) != 0) usleep(10000);
	puts(poll(&timer, 1, 1000) == 1 ? "expired" : "lost");
}
END
build interrupt <<'END'
#include <stdint.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
	const int timer = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, atoi(words[1]), 0), atoi(words[2]), 0);
	return ioctl(timer, _IOW('T', 0, uint64_t), &(uint64_t){1}) != 0; // TFD_IOC_SET_TICKS
}
END
nfs
echo text >nfs/scene
cluster 3
export VP_NODE=1
start job vp run --place here ./waiter
await grep -q . job.err
read -r pid fd <job.err
real=$(pgrep -x waiter)
stall # The copy cannot open its scene, so the move lasts.
trigger start move vp migrate "$pid" 3
sleep 1
./interrupt "$real" "$fd"
unstall
trigger finish move 20
touch go
finish job 10
expect 0 expired
