# After `exec 3<folder`, each of these calls is the first that a program on another node makes through that descriptor. So it is on one
# machine, and on two. Control: the program stays.
build program <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
	char space[4096];
	switch (atoi(words[1])) {
		case 1: return mkdirat(3, "made", 0777);
		case 2: return renameat(3, "made", 3, "renamed");
		case 3: return symlinkat("renamed", 3, "link");
		case 4: return readlinkat(3, "link", space, sizeof space) != 7;
		case 5: return fchdir(3) || access("link", F_OK);
		case 6: return chdir("/dev/fd/3") || access("link", F_OK);
		case 7: return syscall(SYS_getdents64, 3, space, sizeof space) <= 0;
		case 8: return fchmod(3, 0711);
		case 9: return fsync(3);
		case 10: return unlinkat(3, "link", 0);
		case 11: return getcwd(space, sizeof space) == NULL || mkfifo("/dev/fd/3/fifo", 0666);
	}
}
END
echo 'mkdir $1; exec 3<$1; for call in $(seq 11); do (migrate $2; exec ./program $call) || echo "call $call failed"; done; ls $1; stat -c %a $1' >shot
cluster 2
try alone 30 env VP_NODE=1 vp run --place here shot first "$(either 2 1)"
expect 0 "fifo renamed 711"
vp cluster down
machines 2
try farm 30 on 1 vp run --place here shot second "$(either 2 1)"
expect 0 "fifo renamed 711"
