# A program has asked for a signal when a folder changes, and has made itself the owner of a pipe, for a later O_ASYNC.
# A move keeps both, or is refused. The control makes no move.
build program <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static int comes(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return sigtimedwait(&set, NULL, &(struct timespec){.tv_sec = 2}) == signal;
}
int main(void) {
  sigset_t all;
  int ends[2];
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  if (pipe(ends) != 0 || fcntl(ends[0], F_SETOWN, getpid()) != 0 || fcntl(ends[0], F_SETSIG, SIGUSR1) != 0) return 1;
  if (fcntl(open("hot", O_RDONLY), F_NOTIFY, DN_CREATE) != 0) return 1;
  dprintf(1, "ready\n");
  while (access("go", F_OK) != 0) usleep(50000);
  if (fcntl(ends[0], F_SETFL, O_ASYNC) != 0 || write(ends[1], "", 1) != 1 || creat("hot/picture", 0644) < 0) return 1;
  printf("pipe %d folder %d\n", comes(SIGUSR1), comes(SIGIO));
}
END
mkdir hot
cluster 2
start shot vp run --place here ./program
await said shot ready
read -r pid other < <(vp ps --json | jq -r '.[] | select(.pid != 1) | "\(.pid) \(3 - .node)"')
trigger vp migrate "$pid" "$other" || true
touch go
finish shot 20
expect 0 "ready pipe 1 folder 1"
