# Two machines have different exports at one path, and a file has the same inode number and owner in both. A moved program
# reads on in its own file, or stays.
machines 2
mkdir show
for n in 1 2; do
	mkdir export$n
	on $n sh -ec "mount -t tmpfs tmpfs export$n; mkdir export$n/top export$n/work export$n/base; echo $n$n >export$n/top/take
		mount -t overlay overlay -o lowerdir=export$n/base,upperdir=export$n/top,workdir=export$n/work show"
	sleep 0.1
done
[ "$(on 1 stat -c %i show/take)" = "$(on 2 stat -c %i show/take)" ] || fail "set-up: the inode numbers differ"
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
	char text[3] = "";
	const int fd = open("show/take", O_RDONLY);
	if (read(fd, text, 1) != 1) return 2;
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	if (read(fd, text + 1, 1) != 1) return 2;
	puts(text);
}
END
start job on 1 vp run --place here ./reader
await grep -q . job.err
trigger on 1 vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 10
expect 0 11
