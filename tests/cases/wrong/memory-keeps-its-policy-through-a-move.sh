# Memory that mbind has bound to a memory node is still bound after a move, or the move is refused.
build tiles <<'END'
#include <linux/mempolicy.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
	void* memory = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	unsigned long nodes = 1;
	int mode = MPOL_BIND;
	const int is_bound = syscall(SYS_mbind, memory, 4096, mode, &nodes, 64, 0) == 0;
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	if (is_bound) syscall(SYS_get_mempolicy, &mode, NULL, 0, memory, MPOL_F_ADDR);
	puts(mode == MPOL_BIND ? "kept" : "lost");
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./tiles
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 kept
