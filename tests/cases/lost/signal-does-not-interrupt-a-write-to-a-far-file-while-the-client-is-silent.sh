# A frame with a timer (no SA_RESTART) prints its progress to the client, and its results to a file of another node. The client is stopped
# now and then. No write to the regular file gives EINTR, at which stdio drops its buffer. Control: the client is not stopped.
cluster 2
build frame <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static void tick(int signal) {}
int main() {
	creat("begun", 0644);
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, 0);
	int line = 0;
	while (line % 1000 != 0 || access("enough", F_OK) != 0) {
		printf("%d\n", ++line);
		if (line % 10 == 0) fputc('.', stderr);
	}
	setitimer(ITIMER_REAL, &(struct itimerval){}, 0);
}
END
start job env VP_NODE=1 vp run --place here -c '{ (migrate 2; exec ./frame); } >results || exit'
await test -e begun
for stop in 1 2 3 4 5; do
	sleep 0.2
	trigger signal STOP job
	sleep 1
	signal CONT job
done
touch enough
finish job 20
[ "$status" = 0 ] || fail "status $status"
seq "$(tail -n 1 results)" | cmp -s - results || fail "status 0, and the file has $(wc -l <results) lines of $(tail -n 1 results)"
