# Two machines fill one picture through mappings, by two links.
# It has both parts, and the job succeeds. Control: both frames are on one machine.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
caching='' file_server 1 2
mark 1 /mnt/files
echo .. >server/picture
ln server/picture server/link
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
  char* picture = mmap(0, 2, PROT_READ | PROT_WRITE, MAP_SHARED, open(is_second ? "link" : "picture", O_RDWR), 0);
  picture[is_second] = 'A' + is_second;
  mkdir(is_second ? "/mnt/second" : "/mnt/first", 0777);
  await("/mnt/second");
  return msync(picture, 2, MS_SYNC) != 0;
}
END
try job 30 on 1 env -C files vp run -c "need -t second /mnt/tile & need -t $(either first second) /mnt/tile second && wait \$!"
output=$(cat server/picture)
seen+=", and the picture is '$output'"
expect 0 AB
