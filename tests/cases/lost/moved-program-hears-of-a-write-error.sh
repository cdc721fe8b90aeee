# The share is full, and says so only once, at a close. A move of the writer does not swallow that error.
sed 's/contents\[inode\] = contents\[inode\].ljust(offset.*/return errno.ENOSPC/' lib/stallfs.py >fullfs.py
mkdir full
start full python3 fullfs.py full
await said full mounted
build render <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
	FILE* picture = fopen("full/frame", "w");
	fputs("result\n", picture);
	fflush(picture);
	printf("%d\n", getpid());
	fflush(stdout);
	while (access("go", F_OK) != 0) usleep(10000);
	if (ferror(picture) || fclose(picture) != 0) return perror("frame"), 1;
}
END
machines 2
start job on 1 vp run --place here ./render
await said job .
trigger on 1 vp migrate "$(cat job.out)" 2 || true
touch go
finish job 20
[[ ! $status =~ ^(0|none)$ ]] || fail "$seen, though the server stored no byte"
