# Two frames on two machines each fill their own part of one picture through a shared mapping, and the first renames it. The mount's top has
# the inode 1, as on many FUSE file systems. The picture has both parts, or the job fails, both while the mount is ignored and once it is declared.
# Control: the frames are on one machine.
mkdir server
mount -t tmpfs tmpfs server
plan='--cores 2 --tag 2=second --tag 3=third' machines 3
caching='' file_server 1 2 3
build tile <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
void await(char* path) { while (access(path, F_OK) != 0) usleep(10000); }
int main(int count, char** words) {
  int is_second = count > 1;
  if (is_second) await("/mnt/first");
  char* picture = mmap(0, 2, PROT_READ | PROT_WRITE, MAP_SHARED, open(is_second ? "picture" : "draft", O_RDWR), 0);
  if (!is_second) rename("draft", "picture");
  picture[is_second] = 'A' + is_second;
  mkdir(is_second ? "/mnt/second" : "/mnt/first", 0777);
  await("/mnt/second");
  return msync(picture, 2, MS_SYNC) != 0;
}
END
fill() {
	rm -rf first second server/picture
	echo .. >server/draft
	try job 30 on 1 env -C files vp run -c "need -t second /mnt/tile & need -t $(either third second) /mnt/tile second && wait \$!"
	output=$(cat server/picture)
	seen+=", and the picture is '$output'"
	expect_or_failure AB 'mapped for writing on two machines'
}
fill
mark 1 /mnt/files
await works 1,2,3
fill
