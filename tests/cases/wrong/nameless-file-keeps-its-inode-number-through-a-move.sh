# A program's memfd has the same inode number after a move, or the move is refused.
build cache <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
	struct stat before, after;
	const int fd = memfd_create("tiles", 0);
	fstat(fd, &before);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	fstat(fd, &after);
	puts(before.st_ino == after.st_ino ? "same" : "changed");
}
END
cluster 3
export VP_NODE=1
start job vp run --place here ./cache
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 same
