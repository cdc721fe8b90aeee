// tgkill reaches a later thread of another process.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int names[2];
static void* tell_name(void* unused) {
  const pid_t id = gettid();
  _exit(write(names[1], &id, sizeof id) != sizeof id || pause());
}

int main(void) {
  pthread_t thread;
  pid_t id;
  if (pipe(names) != 0) return 2;
  const pid_t child = fork();
  if (child == 0) _exit(pthread_create(&thread, NULL, tell_name, NULL) || pause());
  if (read(names[0], &id, sizeof id) != sizeof id) return 2;
  puts(tgkill(child, id, SIGTERM) == 0 ? "ok" : "there is no such thread");
  kill(child, SIGKILL);
}
