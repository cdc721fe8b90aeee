# A watcher takes each picture from a folder when its writer closes it. With `./frame >hot/picture &`, it takes each once and
# whole, wherever the frames are placed.
build watch <<'END'
#include <stdio.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
	char events[4096] __attribute__((aligned(8)));
	int fd = inotify_init(), taken = 0;
	if (chdir("hot") != 0 || inotify_add_watch(fd, ".", IN_CLOSE_WRITE) < 0) return 2;
	fputs("watching\n", stderr);
	while (taken < 6) {
		const ssize_t size = read(fd, events, sizeof events);
		for (char* at = events; at < events + size; at += sizeof(struct inotify_event) + ((struct inotify_event*)at)->len) {
			struct stat picture;
			stat(((struct inotify_event*)at)->name, &picture);
			printf("%ld\n", picture.st_size);
			++taken;
		}
	}
}
END
printf '#!/bin/sh\necho top; sleep 1; echo bottom\n' >frame
printf '#!/bin/bash\nfor n in {1..6}; do ./frame >hot/$n & done; wait\n' >shot
chmod +x frame shot
mkdir hot
trigger cluster 3
start watcher ./watch
await grep -q watching watcher.err
try shot 20 $(either "vp run" env) ./shot
expect 0 ''
finish watcher 10
expect 0 '11 11 11 11 11 11'
