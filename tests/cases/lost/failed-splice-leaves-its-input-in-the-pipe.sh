# A program splices its piped input to a file. The disk is full, so it makes room and tries again. The file then has all the input.
# The control is plain Linux.
build program <<'END'
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const int picture = creat("disk/picture", 0644);
  for (ssize_t count; (count = splice(0, NULL, picture, NULL, 65536, 0)) != 0;) {
    if (count < 0 && (errno != ENOSPC || unlink("disk/cache") != 0)) return perror("splice"), 1;
  }
}
END
mkdir disk
mount -t tmpfs -o size=1m tmpfs disk
head -c 1M /dev/zero >disk/cache
seq 50000 >sent
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { dd status=none bs=64k <sent | job; }
try shot 20 fed
expect 0 ""
cmp -s sent disk/picture || fail "the job gave 0, with $(wc -c <disk/picture) of $(wc -c <sent) bytes in its picture"
