# A program that prints fast is killed while its agent is stalled. The script's status is not 0 if lines that the program
# had written were lost, and does not change once it has been told. Control: the agent is not stalled.
build frame <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	int file = open("written", O_RDWR | O_CREAT, 0666);
	if (ftruncate(file, sizeof(long)) != 0) return 1;
	volatile long* written = mmap(0, sizeof(long), PROT_WRITE, MAP_SHARED, file, 0);
	for (;;) *written += write(1, "line\n", 5) == 5;
}
END
build stall <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
	const int pid = atoi(words[1]);
	if (count == 2 && (ptrace(PTRACE_SEIZE, pid, 0, 0) || ptrace(PTRACE_INTERRUPT, pid, 0, 0) || wait(0) != pid)) return 1;
	puts("stalled");
	fflush(stdout);
	pause();
}
END
cluster 1
start job vp run -c 'echo $$ >job; ./frame & echo $! >pid; wait; exit 0'
await said job line
sleep 1
start stall ./stall "$(pgrep -x vpd-agent)" $(either "" not)
await said stall stalled
sleep 0.5
vp kill -s KILL "$(cat pid)"
finish job 10
signal KILL stall
sleep 2
written=$(od -An -td8 written | tr -d ' ') came=$(wc -l <job.out)
vp wait "$(cat job)" && later=0 || later=$?
[ "$status" = "$later" ] || fail "vp run gave $status, and then vp wait gave $later; $came of $written lines came"
[[ $status != 0 || $came -ge $written ]] || fail "status 0, but $came of $written lines came"
