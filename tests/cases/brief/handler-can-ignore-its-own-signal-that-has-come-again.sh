# A handler for SIGTERM saves its work, ignores further SIGTERMs, and exits. It does so even if two more have come meanwhile.
# The control runs on plain Linux.
trigger cluster 1
build frame <<'END'
#include <signal.h>
#include <unistd.h>
static void clean_up(int number) {
  usleep(300000);
  signal(number, SIG_IGN);
  _exit(write(1, "saved\n", 6) != 6);
}
int main(void) {
  signal(SIGTERM, clean_up);
  const pid_t parent = getpid();
  if (fork() != 0) return pause();
  for (int i = 0; i < 3; ++i) kill(parent, SIGTERM);
}
END
try frame 10 $(either 'vp run' env) ./frame
expect 0 saved
