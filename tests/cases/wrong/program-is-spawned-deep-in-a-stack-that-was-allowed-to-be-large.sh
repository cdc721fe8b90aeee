# A program that has raised its limit on the stack, as renderers do, can start other programs at any depth of it,
# and is told of one that is missing. Control: plain Linux.
build program <<'END'
#include <alloca.h>
#include <errno.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static __attribute__((noinline)) int spawn_below(int depth, char* program) {
  volatile char* frame = alloca(depth);
  frame[0] = 0;
  pid_t child;
  const int error = posix_spawn(&child, program, NULL, NULL, (char*[]){program, NULL}, environ);
  if (error == 0) waitpid(child, NULL, 0);
  return error;
}

int main(void) {
  int failed = 0, invented = 0;
  for (int i = 0; i < 512; ++i) failed += spawn_below(10000000 + 16 * i, "/bin/true") != 0;
  for (int i = 0; i < 256; ++i) invented += spawn_below(11000000 + 8208 * i, "/missing") != ENOENT;
  if (failed + invented == 0) return puts("ok") < 0;
  printf("%d spawns failed, and %d of a missing program did not say so\n", failed, invented);
}
END
ulimit -S -s 8192
trigger cluster 1
ulimit -S -s 65536
try shot 25 $(either 'vp run' '') ./program
expect 0 ok
