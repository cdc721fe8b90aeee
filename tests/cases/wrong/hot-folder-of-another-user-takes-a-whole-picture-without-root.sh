# On a cluster that an ordinary user has started, another user's watcher takes each picture from a folder when its writer closes it.
# A move of the writer does not make it take half a picture. Control: the writer stays.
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
export VP_CLUSTER=/tmp/cluster
victim vp cluster up --nodes 3 >/dev/null
export VP_NODE=1
start watcher ./watch
await grep -q watching watcher.err
start job victim vp run --place here ./render
await said job .
trigger victim vp migrate "$(cat job.out)" 2 || true
sleep 1
touch go
finish watcher 10
expect 0 'top bottom'
