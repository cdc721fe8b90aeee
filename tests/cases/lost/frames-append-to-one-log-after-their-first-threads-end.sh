# Frames on three machines append to one log, each from a later thread, after its first has left by pthread_exit. No line is lost.
# In the control the first threads stay.
build frame <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void* work(void*) {
  usleep(300000);
  const int log = open("files/log", O_WRONLY | O_CREAT | O_APPEND, 0666);
  for (int i = 0; i < 100; ++i) {
    if (dprintf(log, "tile %d\n", i) < 0) exit(1);
    usleep(20000);
  }
  exit(0);
}
int main(int, char** words) {
  pthread_t thread;
  pthread_create(&thread, NULL, work, NULL);
  if (words[1][0] == 'l') pthread_exit(NULL);
  pause();
}
END
machines 3
file_server 1 2 3
try shot 30 on 1 vp run -c 'for n in 1 2 3; do (migrate $n && ./frame $0) & done; wait; wc -l <files/log' "$(either leave stay)"
expect 0 300
