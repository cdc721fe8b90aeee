# A program leaves its handler of USR1 by siglongjmp, and later waits in a write for a slow reader of the job's output. No handler is
# running, so USR2 reaches it within a few seconds. In the control the first handler returns.
cluster 2
build program <<END
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
sigjmp_buf top;
volatile sig_atomic_t has_come;
int notes;
char rows[1 << 20];
void abandon(int) { has_come = 1; $(either 'siglongjmp(top, 1);' '') }
void save(int) { write(notes, "saved\n", 6), _exit(0); }
int main() {
  notes = open("notes.out", O_WRONLY | O_APPEND);
  signal(SIGUSR1, abandon), signal(SIGUSR2, save);
  if (sigsetjmp(top, 1) == 0) dprintf(notes, "pid %d\n", getpid());
  while (!has_come) usleep(10000);
  write(notes, "writing\n", 8);
  for (;;) write(1, rows, 1 << 20);
}
END
: >notes.out
start shot sh -c 'vp run ./program | sleep 100'
await said notes pid
pid=$(cut -d' ' -f2 notes.out)
vp kill -s USR1 "$pid"
await said notes writing
sleep 3
vp kill -s USR2 "$pid"
within 20 said notes saved || fail "vp kill gave 0, and 20 s later the handler of USR2 has not run"
