# A move that is refused does not disturb a read that waits for a whole record, by SO_RCVLOWAT or by a terminal's VMIN.
# In the control nobody asks for a move.
cluster 3
build program <<'END'
#include <pty.h>
#include <stdio.h>
#include <sys/socket.h>
#include <termios.h>
#include <unistd.h>
int main(int count, char** words) {
  int ends[2];
  char record[4];
  struct termios modes;
  if (*words[1] == 's') {
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &(int){4}, sizeof(int)) != 0) return 1;
  } else {
    if (openpty(&ends[1], &ends[0], NULL, NULL, NULL) != 0 || tcgetattr(ends[0], &modes) != 0) return 1;
    cfmakeraw(&modes);
    modes.c_cc[VMIN] = 4;
    if (tcsetattr(ends[0], TCSANOW, &modes) != 0) return 1;
  }
  if (write(ends[1], "ab", 2) != 2) return 1;
  if (fork() == 0) _exit(sleep(3) != 0 || write(ends[1], "cd", 2) != 2);
  dprintf(1, "%d\n", getpid());
  printf("%zd bytes\n", read(ends[0], record, 4));
}
END
for kind in socket terminal; do
	start "$kind" env VP_NODE=1 vp run --place here ./program "$kind"
	await said "$kind" .
	pid=$(head -n 1 "$kind.out")
	sleep 0.5
	control || ! vp migrate "$pid" 2 || fail "set-up: it moved"
	finish "$kind" 20
	expect 0 "$pid 4 bytes"
done
