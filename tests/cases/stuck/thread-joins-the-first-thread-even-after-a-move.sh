# The kernel hears of a program's set_tid_address only at its first thread, and a move must carry it until then.
build joiner <<'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>
pthread_t first;
void* join(void* unused) { return pthread_join(first, 0) == 0 && puts("joined") ? 0 : unused; }
int main(void) {
  int* word = 0;
  if (prctl(PR_GET_TID_ADDRESS, &word) != 0 || word == 0 || *word != getpid()) return 1;
  dprintf(2, "%d\n", getpid());
  while (access("go", F_OK) != 0) usleep(10000);
  pthread_t second;
  first = pthread_self();
  pthread_create(&second, 0, join, 0);
  pthread_exit(0);
}
END
cluster 2
for job in staying moving; do
	start $job env VP_NODE=1 vp run --place here ./joiner
	await test -s $job.err
done
trigger vp migrate "$(cat moving.err)" 2
touch go
for job in staying moving; do
	finish $job 20
	expect 0 joined
done
