# A program that was started with `&` is setting a handler for SIGINT as Ctrl-C is typed. It gets SIGINT or SIGTERM, and
# does not wait out the grace. The call is slow because the end of its argument is on a stalled mount. Control: no stall.
build worker <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
	char* pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (mmap(pages + 4096, 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, open("nfs/zeros", O_RDONLY), 0) == MAP_FAILED) return 2;
	long* action = (long*)(pages + 4096) - 2;
	action[0] = (long)_exit, action[1] = 0x04000000; // SA_RESTORER
	dprintf(1, "mapped\n");
	while (access("go", F_OK) != 0) usleep(10000);
	dprintf(1, "setting\n");
	if (syscall(SYS_rt_sigaction, SIGINT, action, NULL, 8) != 0) return 2;
	sleep(60);
}
END
nfs
head -c 4096 /dev/zero >nfs/zeros
cluster 3
start job vp run --grace 40 -c './worker & wait'
await said job mapped
trigger stall
touch go
await said job setting
sleep 0.5
signal INT job
sleep 0.5
trigger unstall
finish job 15
[ "$status" != none ] || fail "$seen"
