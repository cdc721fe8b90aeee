# A program prints, and then ends itself by a signal. Its agent sends all the output and the news of its end, and then stalls.
# Nothing was lost, so the job keeps its status. Control: the agent is not stalled.
build frame <<'END'
#include <signal.h>
#include <unistd.h>
int main(void) {
	for (int line = 0; line < 5000; ++line)
		if (write(1, "line\n", 5) != 5) return 1;
	while (access("go", F_OK) != 0) usleep(20000);
	kill(getpid(), SIGTERM);
	pause();
}
END
# It follows the agent until that has killed a process and sent its next message, and holds it there.
build stall <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
	const int pid = atoi(words[1]);
	if (count == 2 && (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0))) return 1;
	puts("following");
	fflush(stdout);
	for (int status, has_killed = 0, is_sending = 0; wait(&status) == pid && WIFSTOPPED(status);) {
		const int is_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
		struct __ptrace_syscall_info call = {0};
		if (is_call && is_sending) break;
		if (is_call) ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
		if (call.op == PTRACE_SYSCALL_INFO_ENTRY) {
			has_killed |= call.entry.nr == SYS_kill && call.entry.args[1] == SIGKILL;
			is_sending = has_killed && call.entry.nr == SYS_sendto;
		}
		ptrace(PTRACE_SYSCALL, pid, 0, is_call || status >> 16 ? 0 : WSTOPSIG(status));
	}
	pause();
}
END
cluster 1
start job vp run -c './frame & wait; exit 0'
await eval '[ "$(wc -l <job.out)" = 5000 ]'
start stall ./stall "$(pgrep -x vpd-agent)" $(either "" not)
await said stall following
touch go
finish job 30
signal KILL stall
[ "$status" = 0 ] || fail "status $status: $(cat job.err)"
