# A program writes in a private view of a removed library, puts guard pages before that place (where Linux has them), and takes
# away its own rights to the view. Whether or not it then moves, it finds what it wrote. Control: it stays.
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	enum { page = 4096, guard_install = 102 };
	const int fd = open("library", O_RDWR | O_CREAT, 0700);
	if (ftruncate(fd, 16 * page) != 0) return 2;
	mmap(0, page, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0);
	char* view = mmap(0, 16 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
	strcpy(view + 15 * page, "kept");
	madvise(view + 7 * page, 2 * page, guard_install);
	mprotect(view, 16 * page, PROT_NONE), close(fd), unlink("library");
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	mprotect(view, 16 * page, PROT_READ);
	puts(view + 15 * page);
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -qs . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 30
expect 0 kept
