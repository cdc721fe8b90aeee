# A program's deleted file and its memfd keep their numbers through two moves, by stat and by statx. No file that it makes
# afterwards has the same numbers as the deleted one, though a disk uses them again.
build cache <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
static int same(struct stat a, struct stat b) { return a.st_dev == b.st_dev && a.st_ino == b.st_ino; }
int main(void) {
	const int fds[] = {memfd_create("tiles", 0), open("/dev/shm", O_TMPFILE | O_RDWR, 0600)};
	struct stat before[2], now;
	for (int i = 0; i < 2; ++i) fstat(fds[i], &before[i]);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	for (int i = 0; i < 2; ++i) {
		struct statx other;
		fstat(fds[i], &now);
		statx(fds[i], "", AT_EMPTY_PATH, STATX_BASIC_STATS, &other);
		if (!same(before[i], now) || other.stx_ino != now.st_ino) return puts("changed"), 0;
	}
	for (int i = 0; i < 50; ++i) {
		fstat(open("/dev/shm", O_TMPFILE | O_RDWR, 0600), &now);
		if (same(before[1], now)) return puts("taken"), 0;
	}
	puts("same");
}
END
machines 3
start job on 1 vp run --place here ./cache
await grep -q . job.err
for node in 2 3; do trigger on 1 vp migrate "$(head -n 1 job.err)" $node; done
touch go
finish job 10
expect 0 same
