# Two frames on two machines each fill their own part of one picture through a shared mapping. The first leaves that to a child and ends,
# or the second uses another link, or renames the picture. It has both parts, or the job says why not. Control: they are on one machine.
plan='--cores 2 --tag 2=second --tag 3=third' machines 3
caching='' file_server 1 2 3
build tile <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
void await(char* path) { while (access(path, F_OK) != 0) usleep(10000); }
int main(int count, char** words) {
  int is_second = count > 2;
  if (is_second) await("/mnt/first");
  char* name = is_second && strcmp(words[1], "link") == 0 ? "link" : "picture";
  char* picture = mmap(0, 2, PROT_READ | PROT_WRITE, MAP_SHARED, open(name, O_RDWR), 0);
  if (is_second && strcmp(words[1], "rename") == 0) rename("picture", "renamed");
  if (!is_second && strcmp(words[1], "fork") == 0) {
    if (fork() != 0) return 0;
    while (getppid() != 1) usleep(10000);
  }
  picture[is_second] = 'A' + is_second;
  mkdir(is_second ? "/mnt/second" : "/mnt/first", 0777);
  await("/mnt/second");
  return msync(picture, 2, MS_SYNC) != 0;
}
END
for way in fork link rename; do
	mkdir server/$way
	echo .. >server/$way/picture
	ln server/$way/{picture,link}
	try $way 30 on 1 env -C files/$way vp run -c "need -t second /mnt/tile $way & need -t $(either third second) /mnt/tile $way second && wait \$!"
	output=$(cat server/$way/link)
	seen+=", and the picture is '$output'"
	if control || [[ $status =~ ^(0|none)$ ]] || ! grep -q 'mapped for writing on two machines' $way.err; then expect 0 AB; fi
	rmdir first second
done
