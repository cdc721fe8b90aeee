// A thread may execute a new program while another thread is making threads. The new program runs, and is not
// killed.
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void* nothing(void* unused) { return NULL; }

static void* make_threads(void* unused) {
  for (pthread_t thread;;) {
    if (pthread_create(&thread, NULL, nothing, NULL) == 0) pthread_join(thread, NULL);
  }
}

int main(void) {
  time_t end = time(NULL) + 10;
  for (int round = 0; round < 2000 && time(NULL) < end; ++round) {
    pid_t child = fork();
    if (child == 0) {
      pthread_t thread;
      for (int i = 0; i < 2; ++i) pthread_create(&thread, NULL, make_threads, NULL);
      usleep(1000 + round * 37 % 3000);
      execl("/bin/true", "true", NULL);
      _exit(1);
    }
    int status;
    if (waitpid(child, &status, 0) != child) return 2;
    if (status != 0) return printf("in round %d, true ended with wait status %d\n", round, status), 0;
  }
  puts("ok");
}
