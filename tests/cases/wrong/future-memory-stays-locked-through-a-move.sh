# A program has locked all its future memory. What it maps after a move is locked too, or the move is refused.
build secret <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	unsigned char is_present = 0;
	if (mlockall(MCL_FUTURE) != 0) return 2;
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	mincore(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096, &is_present);
	puts(is_present ? "locked" : "loose");
}
END
cluster 3
export VP_NODE=1
start job vp run --place here ./secret
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 locked
