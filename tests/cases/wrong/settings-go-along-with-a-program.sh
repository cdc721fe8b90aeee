# What `ionice`, `setarch -R`, `choom`, a thread's own `nice`, a memory policy and a refusal of huge pages have set neither
# keeps a program in place nor is lost, whether it is small or is copied ahead. The control has no move.
build settings <<'END'
#include <linux/mempolicy.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
char* volatile ballast;
static void look(char* text) {
	int score = 0, policy = 0;
	FILE* file = fopen("/proc/self/oom_score_adj", "r");
	if (file == NULL || fscanf(file, "%d", &score) != 1) _exit(2);
	fclose(file);
	syscall(SYS_get_mempolicy, &policy, NULL, 0, NULL, 0);
	sprintf(text, "%ld,%x,%d,%d,%d,%d", syscall(SYS_ioprio_get, 1, 0), personality(0xffffffff), score,
	        getpriority(PRIO_PROCESS, gettid()), policy, prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
}
static void* work(void* unused) {
	char before[99], after[99];
	setpriority(PRIO_PROCESS, gettid(), 19);
	syscall(SYS_set_mempolicy, MPOL_INTERLEAVE, &(long){1}, 64);
	look(before);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	look(after);
	if (strcmp(before, after) != 0) printf("%s became %s\n", before, after);
	return NULL;
}
int main(int count, char** words) {
	pthread_t thread;
	const size_t size = atol(words[1]) << 20;
	ballast = memset(malloc(size), 1, size);
	prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
	pthread_create(&thread, NULL, work, NULL);
	pthread_join(thread, NULL);
}
END
cluster 3
export VP_NODE=1
for megabytes in 1 32; do
	rm -f go job.err
	start job vp run --place here ionice -c 3 setarch -R choom -n 900 ./settings $megabytes
	await grep -qs . job.err
	try move 20 trigger vp migrate "$(head -n 1 job.err)" 2
	expect 0 ''
	touch go
	finish job 10
	expect 0 ''
done
