# A parent that sleeps in waitpid for a child gets that child's status, and not EINTR for the same child's SIGCHLD, though it is being moved.
# The control asks for no move.
cluster 4
build parent <<'E'
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
static void on_child(int number) {}
int main(void) {
  sigaction(SIGCHLD, &(struct sigaction){.sa_handler = on_child}, NULL);
  printf("%d\n", getpid());
  fflush(stdout);
  int failed = 0;
  for (int i = 0; i < 200; ++i) {
    pid_t child = fork();
    if (child == 0) _exit(usleep(40000));
    while (waitpid(child, NULL, 0) < 0 && errno == EINTR) ++failed;
  }
  printf("%d waits failed\n", failed);
}
E
start parent vp run --place here ./parent
await said parent .
pid=$(head -n 1 parent.out)
trigger start mover sh -c "while :; do for node in 1 2; do vp migrate $pid \$node; sleep 0.05; done; done"
finish parent 60
expect 0 "$pid 0 waits failed"
