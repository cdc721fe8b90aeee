# `vp run frame <scene >list`, with both on a file server that stalls. The frame has a timer for its progress bar, whose handler has no
# SA_RESTART. As on Linux, no call on a regular file gives EINTR, at which stdio drops its buffer. Control: plain Linux.
cluster 2
nfs
build frame <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static void tick(int signal) {}
int main(int count, char** words) {
	static char block[4096];
	int reads = words[1][0] == 'r';
	for (int n = 0; n < 400; ++n) {
		if (n == (reads ? 0 : 100)) {
			close(creat("begun", 0644));
			while (access("go", F_OK) != 0) {}
			sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
			setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, 0);
		}
		if ((reads ? read(0, block, sizeof block) : write(1, block, sizeof block)) < 0) return perror(words[1]), 1;
	}
}
END
head -c 2000000 /dev/zero >nfs/scene
python3 -c 'import os; os.posix_fadvise(os.open("nfs/scene", os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED)'
for call in write read; do
	rm -f begun go
	start job sh -c "$(either 'vp run' '') ./frame $call <nfs/scene >nfs/list"
	await test -e begun
	kill -s STOP "${pid_of[nfs]}"
	touch go
	sleep 1
	unstall
	finish job 30
	expect 0 ""
done
