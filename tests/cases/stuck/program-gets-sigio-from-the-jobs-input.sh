# On the job's stdin, O_ASYNC brings SIGIO, and poll shows the hang-up. Control: plain Linux.
build program <<'END'
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main() {
	char byte;
	sigset_t io;
	sigemptyset(&io), sigaddset(&io, SIGIO), sigprocmask(SIG_BLOCK, &io, NULL);
	fcntl(0, F_SETOWN, getpid());
	const int is_refused = fcntl(0, F_SETFL, O_ASYNC) != 0;
	creat("listening", 0666);
	dprintf(1, is_refused ? "refused\n" : "sigio %d\n", !is_refused && sigtimedwait(&io, NULL, &(struct timespec){3}) == SIGIO);
	while (read(0, &byte, 1) > 0) {}
	struct pollfd input = {0, POLLIN};
	poll(&input, 1, 3000);
	dprintf(1, "hangup %d\n", (input.revents & POLLHUP) != 0);
}
END
cluster 2
try job 12 sh -c "{ until [ -e listening ]; do sleep 0.1; done; echo x; } | $(either 'vp run' '') ./program"
expect 0 "sigio 1 hangup 1"
