// F_GETLK names the holder of a lock by the PID that getpid() and kill() use.
#include <fcntl.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int fd = open("lock", O_RDWR | O_CREAT, 0600);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(fd, F_SETLK, &lock) < 0) return 2;
  if (fork() != 0) return wait(NULL) < 0;
  if (fcntl(fd, F_GETLK, &lock) < 0) return 2;
  if (lock.l_pid == getppid())
    puts("ok");
  else
    printf("the holder is %d, and F_GETLK says %d\n", getppid(), lock.l_pid);
}
