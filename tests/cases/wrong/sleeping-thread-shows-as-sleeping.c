// /proc/self/task/ID/stat shows a sleeping thread as sleeping, so a program that waits for that does not wait
// for ever.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static _Atomic pid_t sleeper;
static void* sleep_for_ever(void* unused) {
  for (sleeper = gettid();;) pause();
}

int main(void) {
  pthread_t thread;
  char path[64], state = '?';
  pthread_create(&thread, NULL, sleep_for_ever, NULL);
  while (sleeper == 0) usleep(1000);
  sprintf(path, "/proc/self/task/%d/stat", sleeper);
  for (int look = 0; look < 50 && state != 'S'; ++look) {
    usleep(100000);
    FILE* file = fopen(path, "r");
    if (file == NULL || fscanf(file, "%*d %*s %c", &state) != 1) return 2;
    fclose(file);
  }
  if (state == 'S') return puts("ok"), 0;
  printf("after 5 s in pause, its state is %c\n", state);
}
