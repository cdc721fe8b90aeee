# On a farm a kept frame is traced, and Linux wakes a traced process even for a signal that it ignores. The frame must not notice: a wait
# lasts for its time, a write is whole, and a look at a path gives no EINTR under a handler. Control: it runs outside the cluster.
plan='--tag 2=far' machines 2
build calls <<'END'
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
char pixels[1 << 20];
void nothing(int signal) {}
int main() {
  signal(SIGALRM, SIG_IGN);
  pid_t parent = getpid(), pest = fork();
  while (pest == 0 && kill(parent, SIGALRM) == 0) usleep(3000);
  int waits = epoll_create(1), ends[2], status, cut = 0;
  printf("%d\n", epoll_wait(waits, &(struct epoll_event){}, 1, 200));
  sigset_t none;
  sigemptyset(&none);
  printf("%d\n", sigtimedwait(&none, NULL, &(struct timespec){0, 200000000}) < 0 && errno == EAGAIN);
  for (int i = 0; i < sizeof pixels; ++i) pixels[i] = i % 251;
  if (pipe(ends) != 0) return 1;
  pid_t reader = fork();
  if (reader == 0) {
    long size, at = 0;
    for (close(ends[1]); (size = read(ends[0], pixels, 1 << 15)) > 0; usleep(10000))
      for (int i = 0; i < size; ++i) cut |= pixels[i] != (char)(at++ % 251);
    _exit(cut || at != sizeof pixels);
  }
  printf("%zd\n", write(ends[1], pixels, sizeof pixels));
  close(ends[1]);
  waitpid(reader, &status, 0);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, NULL);
  for (int i = 0; i < 3000; ++i) cut += stat("/mnt", &(struct stat){}) != 0;
  printf("%d %d %d\n", status, cut, epoll_wait(waits, &(struct epoll_event){}, 1, -1) < 0 && errno == EINTR);
  return kill(pest, SIGKILL);
}
END
try frame 40 on 1 $(trigger echo vp run need -t far --keep --retry 0) ./calls
expect 0 '0 1 1048576 0 0 1'
