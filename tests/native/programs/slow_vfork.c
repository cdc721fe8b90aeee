// A vfork's child that takes its time: it waits for the file "go".
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  if (vfork() == 0) {
    dprintf(1, "%d\n", getpid());
    while (access("go", F_OK) != 0) usleep(10000);
    _exit(0);
  }
  wait(NULL);
  puts("ok");
}
