# A program has 200 MiB without rights beyond the end of a removed library, and moves twice. The gap still takes no memory.
# Control: it stays.
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	enum { size = 200 << 20 };
	static unsigned char is_resident[size / 4096];
	const int fd = open("library", O_RDWR | O_CREAT, 0700);
	if (write(fd, "code", 4) != 4) return 2;
	char* start = mmap(0, size, PROT_NONE, MAP_PRIVATE, fd, 0);
	mprotect(start, 4096, PROT_READ | PROT_EXEC), close(fd), unlink("library");
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	if (mincore(start, size, is_resident) != 0) return 2;
	int pages = 0;
	for (int i = 0; i < size / 4096; ++i) pages += is_resident[i] & 1;
	printf("%d MiB\n", pages / 256);
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -qs . job.err
for node in 2 1; do why=$(trigger vp migrate "$(head -n 1 job.err)" $node 2>&1) || fail "$why"; done
touch go
finish job 30
expect 0 "0 MiB"
