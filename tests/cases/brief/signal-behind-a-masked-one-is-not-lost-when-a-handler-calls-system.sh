# A handler for SIGUSR1 has SIGUSR2 in its mask, and calls system(). Before it does, SIGUSR2 and then SIGINT are sent.
# The program gets all three. The control runs on plain Linux.
trigger cluster 1
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static volatile int counts[NSIG], *stage;
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
static void handle(int signal) {
  if (counts[signal]++ != 0 || signal != SIGUSR1) return;
  for (*stage = 1; *stage != 2;) continue;
  const double before = now();
  if (system("true") != 0) _exit(1);
  fprintf(stderr, "system took %.2f s\n", now() - before);
}
int main(void) {
  stage = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  struct sigaction action = {.sa_handler = handle, .sa_flags = SA_RESTART};
  sigaddset(&action.sa_mask, SIGUSR2);
  sigaction(SIGUSR1, &action, NULL);
  signal(SIGUSR2, handle);
  signal(SIGINT, handle);
  if (fork() == 0) {
    kill(getppid(), SIGUSR1);
    while (*stage != 1) usleep(1000);
    kill(getppid(), SIGUSR2);
    kill(getppid(), SIGINT);
    usleep(20000);
    *stage = 2;
    _exit(0);
  }
  wait(NULL);
  for (int i = 0; i < 50; ++i) usleep(10000);
  printf("%d SIGUSR1, %d SIGUSR2, %d SIGINT\n", counts[SIGUSR1], counts[SIGUSR2], counts[SIGINT]);
}
END
for _ in 1 2 3 4 5 6 7 8; do
	try frame 20 $(either 'vp run' env) ./frame
	expect 0 "1 SIGUSR1, 1 SIGUSR2, 1 SIGINT"
done
