# Two frames on two machines each fill their own part of one picture through a shared mapping. The first renames it, and the second is on the file
# server itself. It has both parts, or the job says why not. Control: they are on one machine.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
mkdir files
echo .. >files/draft
start view on 2 nfs-like -o rw files
await said view mounted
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
try job 30 on 1 env -C files vp run -c "need -t second /mnt/tile & need -t $(either first second) /mnt/tile second && wait \$!"
output=$(cat files/picture)
seen+=", and the picture is '$output'"
if control || [[ $status =~ ^(0|none)$ ]] || ! grep -q 'mapped for writing on two machines' job.err; then expect 0 AB; fi
