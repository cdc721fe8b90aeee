# A signal for a later thread of a process on another node reaches that thread, and names its sender. The thread's niceness
# can be set, and an ID that no thread has gives ESRCH. Control: the process stays beside its parent.
build shot <<'END'
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
static int names[2];
static sigset_t wanted;
static void* listen(void* unused) {
	const pid_t id = gettid();
	siginfo_t info;
	if (write(names[1], &id, sizeof id) != sizeof id || sigwaitinfo(&wanted, &info) != SIGUSR1) _exit(2);
	_exit(info.si_pid == getppid() && getpriority(PRIO_PROCESS, 0) == 19 ? 0 : 3);
}
int main(void) {
	pthread_t thread;
	pid_t id;
	int status;
	sigemptyset(&wanted), sigaddset(&wanted, SIGUSR1), sigprocmask(SIG_BLOCK, &wanted, NULL);
	if (pipe(names) != 0) return 2;
	const pid_t child = fork();
	if (child == 0) _exit(pthread_create(&thread, NULL, listen, NULL) || pause());
	if (read(names[0], &id, sizeof id) != sizeof id) return 2;
	dprintf(2, "%d\n", child);
	while (access("go", F_OK) != 0) usleep(10000);
	if (tgkill(child, id + 1, SIGKILL) == 0 || errno != ESRCH) puts("a thread that is not there was found");
	if (setpriority(PRIO_PROCESS, id, 19) != 0 || tgkill(child, id, SIGUSR1) != 0) perror("thread"), kill(child, SIGKILL);
	printf("%d\n", wait(&status) == child ? status : -1);
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./shot
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2
touch go
finish job 30
expect 0 0
