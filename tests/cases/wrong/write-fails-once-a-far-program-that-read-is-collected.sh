# A pipe's only reader goes to another machine, executes `head`, and is collected. The next write fails, on a busy farm too.
# Control: the reader stays where it is.
machines 4
build writer <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
int main(int count, char** words) {
	signal(SIGPIPE, SIG_IGN);
	srand(getpid());
	for (time_t end = time(0) + 20; time(0) < end;) {
		int ends[2];
		char script[128];
		sprintf(script, "%s %d 2>/dev/null; sleep 0.0%d; exec head -n 1 >/dev/null", words[1], 1 + rand() % 4, rand() % 10);
		if (pipe2(ends, O_CLOEXEC) != 0) return 9;
		const pid_t reader = fork();
		if (reader == 0) {
			dup2(ends[0], 0);
			execlp("vsh", "vsh", "-c", script, NULL);
			_exit(9);
		}
		close(ends[0]);
		if (write(ends[1], "early\n", 6) != 6 || waitpid(reader, 0, 0) != reader) return 9;
		if (write(ends[1], "late\n", 5) == 5) return puts("written") < 0;
		close(ends[1]);
	}
}
END
for n in $(seq 8); do start "busy$n" sh -c 'while :; do :; done'; done
try job 40 on 1 vp run -c "for n in \$(seq 40); do ./writer $(either migrate :) & done; wait"
expect 0 ''
