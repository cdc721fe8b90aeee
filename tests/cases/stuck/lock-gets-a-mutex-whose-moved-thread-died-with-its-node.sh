# A later thread is moved, takes a robust mutex, and dies with its node. pthread_mutex_lock in another process of that
# machine gives EOWNERDEAD. Control: the thread is not moved.
build mutex <<'END'
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static pthread_mutex_t* map(void) {
	const int file = open("shared", O_RDWR | O_CREAT, 0600);
	return ftruncate(file, 4096) ? NULL : mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}
static void* hold(void* unused) {
	dprintf(2, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	pthread_mutex_t* mutex = map();
	pthread_mutexattr_t kind;
	pthread_mutexattr_init(&kind);
	pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
	pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_init(mutex, &kind), pthread_mutex_lock(mutex);
	dprintf(1, "locked\n");
	_exit(pause());
}
int main(int count, char** words) {
	pthread_t thread;
	if (count > 1) return pthread_create(&thread, NULL, hold, NULL) || pause();
	puts(pthread_mutex_lock(map()) == EOWNERDEAD ? "owner died" : "another result");
}
END
cluster 4
node=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | last // 4')
other=$((node % 4 + 1))
start owner env VP_NODE="$(either $other "$node")" vp run --place here ./mutex hold
await grep -q . owner.err
trigger vp migrate "$(head -n 1 owner.err)" "$node"
touch go
await said owner locked
vp cluster kill "$node"
try taker 20 env VP_NODE=$other vp run --place here ./mutex
expect 0 "owner died"
