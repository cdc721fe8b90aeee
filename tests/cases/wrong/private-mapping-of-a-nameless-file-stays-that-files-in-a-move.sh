# A program that has a memfd open, and mapped privately, is moved. The page that it had written is still its own until it gives
# that up, and its other page still follows the file. Control: it stays.
build reader <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	const int file = memfd_create("scene", 0);
	if (pwrite(file, "text", 5, 0) != 5 || pwrite(file, "old", 4, 4096) != 4) return 2;
	char* pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	pages[0] = 'n', mprotect(pages, 4096, PROT_READ);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	puts(pages);
	if (madvise(pages, 4096, MADV_DONTNEED) != 0 || pwrite(file, "new", 4, 4096) != 4) return 2;
	puts(pages), puts(pages + 4096);
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -q . job.err
for node in 2 1; do trigger vp migrate "$(head -n 1 job.err)" $node; done
touch go
finish job 30
expect 0 "next text new"
