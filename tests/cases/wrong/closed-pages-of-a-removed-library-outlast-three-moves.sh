# A program has taken all rights from two pages of a removed library, one of which it has written. After three moves
# both have their bytes. Control: it stays.
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	const int fd = open("library", O_RDWR | O_CREAT, 0700);
	if (pwrite(fd, "kept", 4, 4096) != 4 || pwrite(fd, "old", 3, 8192) != 3) return 2;
	char* start = mmap(0, 1 << 20, PROT_NONE, MAP_PRIVATE, fd, 0);
	mprotect(start, 4096, PROT_READ | PROT_EXEC), close(fd), unlink("library");
	mprotect(start + 8192, 4096, PROT_READ | PROT_WRITE), strcpy(start + 8192, "new"), mprotect(start + 8192, 4096, PROT_NONE);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	mprotect(start + 4096, 8192, PROT_READ);
	printf("%s %s\n", start + 4096, start + 8192);
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -qs . job.err
for node in 2 1 2; do why=$(trigger vp migrate "$(head -n 1 job.err)" $node 2>&1) || fail "$why"; done
touch go
finish job 30
expect 0 "kept new"
