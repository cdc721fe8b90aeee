# Where the daemons may open 4,096 files, a program maps 1,200 tiles, closing each descriptor, fills them and publishes their folder by renaming. The job succeeds. Control: 60 tiles.
# Time limit: 290 s
ulimit -n 4096
machines 2
caching='' file_server 1 2
build tiles <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char** words) {
  mkdir("files/work", 0777);
  for (int n = 0; n < atoi(words[1]); ++n) {
    char name[40];
    sprintf(name, "files/work/%d", n);
    int fd = open(name, O_RDWR | O_CREAT, 0666);
    if (ftruncate(fd, 1) != 0) return 1;
    char* tile = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    *tile = 'A';
    if (msync(tile, 1, MS_SYNC) != 0 || close(fd) != 0) return 1;
  }
  return rename("files/work", "files/final") != 0;
}
END
follow job 25 'stat -c %y server/work' on 1 vp run ./tiles "$(either 1200 60)"
expect 0 ''
