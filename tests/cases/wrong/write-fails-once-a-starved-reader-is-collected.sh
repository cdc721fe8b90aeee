# A pipe's only reader becomes a shell and ends, while what is left of its real process gets no processor for seconds.
# Once it has been collected, a write fails. Control: the reader has an ordinary priority.
cluster 1
build writer <<'END'
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
	signal(SIGPIPE, SIG_IGN);
	for (int busy = 0; busy < 150; ++busy) {
		const pid_t parent = getpid();
		if (fork() != 0) continue;
		for (volatile int turns = 0; ++turns % 10000000 != 0 || getppid() == parent;) continue;
		_exit(0);
	}
	for (int round = 0; round < 2; ++round) {
		int ends[2];
		if (pipe2(ends, O_CLOEXEC) != 0) return 9;
		const pid_t reader = fork();
		if (reader == 0) {
			dup2(ends[0], 0);
			if (count > 1) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
			execlp("vsh", "vsh", "-c", ":", NULL);
			_exit(9);
		}
		close(ends[0]);
		if (waitpid(reader, 0, 0) != reader) return 9;
		if (write(ends[1], "late\n", 5) == 5) return puts("written") < 0;
		close(ends[1]);
	}
}
END
core=$(taskset -cp $$ | grep -o '[0-9]*$')
try job 80 vp run taskset -c "$core" ./writer $(either idle '')
expect 0 ''
