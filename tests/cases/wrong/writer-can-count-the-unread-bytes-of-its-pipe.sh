# A writer asks its pipe how much is unread, to learn whether its reader has caught up. The control is plain Linux.
build program <<'END'
#include <stdio.h>
#include <sys/ioctl.h>
#include <unistd.h>
int main(void) {
  int unread = -1;
  if (write(1, "frame\n", 6) != 6) return 1;
  sleep(1);
  if (ioctl(1, FIONREAD, &unread) != 0) return 1;
  fprintf(stderr, "%d unread\n", unread);
  fclose(fopen("asked", "w"));
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
piped() { { job | { await test -e asked; cat >/dev/null; }; } 2>&1; }
try shot 20 piped
expect 0 "6 unread"
