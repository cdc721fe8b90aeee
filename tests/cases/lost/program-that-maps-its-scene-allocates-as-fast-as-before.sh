# A program opens a shared scene to read and write, and maps it to read, as LMDB and SQLite do. A thread then allocates 600 MB in small pieces,
# which takes a second or so. Control: the scene is opened only to read.
# Each of its 146,000 mprotects stops for the agent. One core does all, since a busy virtual machine takes long to wake an idle one.
keep_to_one_core
machines 2
caching='' file_server 1 2
echo scene >server/scene
build frame <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
void* volatile last;
void* allocate(void* unused) {
  for (int piece = 0; piece < 600000; ++piece) last = malloc(1000);
  return unused;
}
int main(int count, char** words) {
  if (mmap(0, 6, PROT_READ, MAP_SHARED, open("files/scene", count > 1 ? O_RDWR : O_RDONLY), 0) == MAP_FAILED) return 1;
  for (int library = 0; library < 300; ++library) mmap(0, 4096, library % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_t thread;
  pthread_create(&thread, 0, allocate, 0);
  pthread_join(thread, 0);
  puts("done");
}
END
try job 10 on 1 vp run ./frame $(either writable '')
expect 0 'done'
