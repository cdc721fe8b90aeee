# A program with many threads blocks SIGCONT, is sent two, and is moved. After a stall of more than a lease it gets just those two.
# Another took its SIGCONT before the stall, and does not get it again. In the control nothing stalls.
cluster 3
build program <<'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static void* render(void* unused) {
  for (;;) usleep(5000);
}
int main(int count, char** arguments) {
  sigset_t wanted, pending;
  pthread_t thread;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGCONT);
  sigprocmask(SIG_BLOCK, &wanted, NULL);
  for (int i = 0; i < 8; ++i) pthread_create(&thread, NULL, render, NULL);
  dprintf(1, "%d\n", getpid());
  while (sigpending(&pending) == 0 && !sigismember(&pending, SIGCONT)) usleep(10000);
  if (count > 1) sigwaitinfo(&wanted, NULL);
  dprintf(1, "seen\n");
  while (access("go", F_OK) != 0) usleep(50000);
  int taken = 0;
  while (sigtimedwait(&wanted, NULL, &(struct timespec){count == 1 && taken < 2 ? 10 : 1}) == SIGCONT) ++taken;
  dprintf(1, "%d\n", taken);
}
END
start keeper env VP_NODE=1 vp run --place here ./program
start taker vp run ./program takes
await said keeper .
await said taker .
keeper=$(cat keeper.out) taker=$(cat taker.out)
for pid in "$keeper" "$keeper" "$taker"; do vp kill -s CONT "$pid"; done
await said keeper seen
await said taker seen
vp migrate "$keeper" 2
trigger vp cluster pause 1-3
trigger sleep 6
trigger vp cluster resume 1-3
touch go
finish keeper 30
expect 0 "$keeper seen 2"
finish taker 30
expect 0 "$taker seen 0"
