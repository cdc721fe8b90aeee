# A page of a private mapping that is given up with MADV_DONTNEED shows its file again, also a deleted one after a move.
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	const int file = open("scene", O_RDONLY);
	char* page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0);
	close(file), unlink("scene");
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	madvise(page, 4096, MADV_DONTNEED);
	puts(page);
}
END
printf text >scene
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 text
