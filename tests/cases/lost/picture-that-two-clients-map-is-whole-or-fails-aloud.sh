# Two frames on two machines each fill their own part of one picture through a shared mapping. It has both parts, or the job says why not:
# by mprotect after many other calls, on a mount that is exact; by two links; and within one tick of the server's clock. Control: they are on one machine.
declared='--exact /mnt/exact --refreshable fuse' plan='--cores 2 --tag 2=second --tag 3=third' machines 3
caching='' options=coarse_times file_server 1 2 3
mkdir exact
for n in 1 2 3; do
	start "exact$n" on "$n" nfs-like -o server=/mnt/server,noac,lookupcache=none exact
	await said "exact$n" mounted
done
mark 1 /mnt/files
build tile <<'END'
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
void await(char* path) { while (access(path, F_OK) != 0) usleep(10000); }
int main(int count, char** words) {
  int is_second = atoi(words[2]);
  if (is_second) await("/mnt/first");
  for (int look = 0; look < 3000; ++look) access("/mnt/first", F_OK);
  int fd = open(words[1], O_RDWR);
  if (count > 3) {
    for (time_t second = time(0); time(0) == second;) usleep(1000);
    futimens(fd, 0);
  }
  char* picture = mmap(0, 2, PROT_READ, MAP_SHARED, fd, 0);
  if (mprotect(picture, 2, PROT_READ | PROT_WRITE) != 0) return 1;
  picture[is_second] = 'A' + is_second;
  if (is_second && msync(picture, 2, MS_SYNC) != 0) return 1;
  mkdir(is_second ? "/mnt/second" : "/mnt/first", 0777);
  if (!is_second) await("/mnt/over");
  return msync(picture, 2, MS_SYNC) != 0;
}
END
fill() {
	rm -rf first second over
	echo .. >server/picture
	touch -d yesterday server/picture
	ln -f server/picture server/link
	try job 30 on 1 vp run -c "need -t second ./tile $1 0 & need -t $(either third second) ./tile $2 1 ${3:-}; sleep 0.3; mkdir over; wait \$!"
	output=$(cat server/picture)
	seen+=", and the picture of '$*' is '$output'"
	expect_or_failure AB 'mapped for writing on two machines'
}
fill exact/picture exact/picture
fill files/picture files/link
fill files/picture files/picture in-one-tick
