# On a machine with many open files, a program of a job is moved. A watcher then begins to wait for a picture's close,
# and the picture's writer is moved too. The watcher takes the whole picture. Control: the writer stays where it is.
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
mkdir hot
for n in $(seq 60); do
	start "busy$n" python3 -S -c 'import os, time; held = [os.dup(0) for _ in range(1000)]; print("ready", flush=True); time.sleep(99)'
done
for n in $(seq 60); do await said "busy$n" ready; done
export VP_CLUSTER=/tmp/cluster VP_NODE=1
vp cluster up --nodes 2 --tag 2=second >/dev/null
start job vp run --place here -c 'sleep 99 >hot/other & echo $! >first; ./render; kill $!'
await said job .
await test -s first
vp migrate "$(cat first)" 2
start watcher ./watch
await grep -q watching watcher.err
trigger vp migrate "$(cat job.out)" 2 || true
sleep 1
touch go
finish watcher 10
expect 0 'top bottom'

# The same for a file that would be handed to its frame's node.
rm go
printf '#!/bin/sh\necho top; echo begun >&3; until [ -e go ]; do sleep 0.1; done; echo bottom\n' >frame
chmod +x frame
start job vp run -c "need -t second sleep 2 >hot/other; echo searched; until [ -e watched ]; do sleep 0.01; done
	$(either 'need -t second') ./frame 3>&1 >hot/picture"
await said job searched
start watcher ./watch
await grep -q watching watcher.err
touch watched
await said job begun
sleep 1
touch go
finish watcher 10
expect 0 'top bottom'
