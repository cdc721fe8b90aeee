# A program has noted the device of a shared folder, and holds nothing open there. It is moved to machines where that folder
# has other numbers, as each NFS mount has. Every way of asking gives it, and its child, the number that it knew.
build walk <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
	struct stat first, by_path, by_old_call, by_descriptor, other;
	struct statx extended;
	stat("shots", &first);
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	if (fork() != 0) wait(NULL);
	stat("shots/frame", &by_path);
	syscall(SYS_lstat, "shots", &by_old_call);
	fstat(open("shots", O_RDONLY), &by_descriptor);
	statx(AT_FDCWD, "shots", 0, STATX_INO, &extended);
	stat("plates", &other);
	const dev_t known = first.st_dev;
	puts(by_path.st_dev == known && by_old_call.st_dev == known && by_descriptor.st_dev == known && other.st_dev != known &&
	     makedev(extended.stx_dev_major, extended.stx_dev_minor) == known ? "same" : "changed");
}
END
mkdir shots plates empty
touch shots/frame
machines 3
for n in 1 2 3; do
	for folder in shots plates; do trigger on "$n" mount -t overlay -o lowerdir=/mnt/$folder:/mnt/empty shared /mnt/$folder; done
done
! control || for n in 1 2 3; do on "$n" mount -t tmpfs other /mnt/plates; done
start job on 1 vp run --place here ./walk
await grep -q . job.err
for n in 2 3; do
	try move 20 on 1 vp migrate "$(head -n 1 job.err)" $n
	expect 0 ''
done
touch go
finish job 10
expect 0 'same same'
