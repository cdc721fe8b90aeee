# A watcher takes each picture from a shared folder when its writer closes it. A move of the writer to another machine
# does not make it take half a picture.
build watch <<'END'
#include <stdio.h>
#include <sys/inotify.h>
#include <unistd.h>
int main(void) {
	char events[4096];
	int fd = inotify_init();
	if (inotify_add_watch(fd, "hot", IN_CLOSE_WRITE) < 0) return 2;
	fputs("watching\n", stderr);
	if (read(fd, events, sizeof events) <= 0) return 2;
	execlp("cat", "cat", "hot/picture", NULL);
}
END
build render <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
	FILE* picture = fopen("hot/picture", "w");
	fputs("top\n", picture);
	fflush(picture);
	printf("%d\n", getpid());
	fflush(stdout);
	while (access("go", F_OK) != 0) usleep(10000);
	fputs("bottom\n", picture);
	return fclose(picture) != 0;
}
END
mkdir -m 777 hot
machines 2
start watcher on 1 ./watch
await grep -q watching watcher.err
start job on 1 vp run --place here ./render
await said job .
trigger on 1 vp migrate "$(cat job.out)" 2 || true
sleep 1
touch go
finish watcher 10
expect 0 'top bottom'
