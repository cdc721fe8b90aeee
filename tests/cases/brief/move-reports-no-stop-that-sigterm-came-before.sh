# A program with no handlers is sent SIGTERM and then SIGSTOP while its agent is slow, and is then asked to move.
# Its parent hears only of its death. The control asks for no move.
cluster 4
build parent <<'END'
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int status;
  if (fork() == 0) {
    prctl(PR_SET_NAME, "frame");
    dprintf(1, "%d\n", getpid());
    _exit(pause());
  }
  waitpid(-1, &status, WUNTRACED);
  printf("status %d\n", status);
}
END
start parent env VP_NODE=1 vp run --place here ./parent
await said parent .
frame=$(cat parent.out)
vp migrate "$frame" 2
is_alone() { [ "$(pgrep -cx frame)" = 1 ]; }
await is_alone
agent=$(awk '/^TracerPid/ { print $2 }' "/proc/$(pgrep -x frame)/status")
kill -STOP "$agent"
vp kill -s TERM "$frame"
vp kill -s STOP "$frame"
trigger start mover vp migrate "$frame" 3
sleep 0.5
kill -CONT "$agent"
finish parent 20
expect 0 "$frame status 15"
