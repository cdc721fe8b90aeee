# A program makes a robust mutex in a new file, publishes that by a rename, takes the mutex, and dies with its node. Another process of that machine
# gets EOWNERDEAD. Control: the file is made under its final name.
build mutex <<'END'
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char** words) {
	const int file = open(count > 1 ? words[1] : "shared", O_RDWR | O_CREAT, 0600);
	if (ftruncate(file, 4096) != 0) return 2;
	pthread_mutex_t* mutex = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
	int result = EBUSY;
	for (int i = 0; count == 1 && i < 100 && (result = pthread_mutex_trylock(mutex)) == EBUSY; ++i) usleep(100000);
	if (count == 1) return puts(result == EOWNERDEAD ? "owner died" : "still busy") < 0;
	pthread_mutexattr_t kind;
	pthread_mutexattr_init(&kind);
	pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
	pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_init(mutex, &kind);
	if (rename(words[1], "shared") != 0 || pthread_mutex_lock(mutex) != 0) return 2;
	dprintf(1, "locked\n");
	return pause();
}
END
cluster 4
node=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | last // 4')
start owner env VP_NODE="$node" vp run --place here ./mutex "$(either shared.new shared)"
await said owner locked
vp cluster kill "$node"
try taker 15 env VP_NODE=$((node % 4 + 1)) vp run --place here ./mutex
expect 0 "owner died"
