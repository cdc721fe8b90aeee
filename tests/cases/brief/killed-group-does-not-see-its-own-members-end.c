// SIGKILL to a group of readers and their writer kills them all. None first exits at the end of its input.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  for (int round = 0; round < 100; ++round) {
    int ends[2], status;
    char byte;
    if (pipe(ends) != 0) return 1;
    const pid_t writer = fork();
    if (writer == 0) _exit(pause());
    setpgid(writer, writer);
    close(ends[1]);
    for (int i = 0; i < 6; ++i) {
      const pid_t reader = fork();
      if (reader == 0) _exit(read(ends[0], &byte, 1));
      setpgid(reader, writer);
    }
    close(ends[0]);
    kill(-writer, SIGKILL);
    while (wait(&status) > 0) {
      if (status != SIGKILL) return !printf("status %d\n", status);
    }
  }
  puts("ok");
}
