# One user's program has a file open for appending. Another user's job, whose program has a seccomp filter, then appends on another machine
# to a log of its own, which has the same inode number on another mount of the same FUSE program. It succeeds. Control: the numbers differ.
for name in home project; do mkdir $name; mount -t tmpfs tmpfs $name; done
control || : >home/other
: >project/other
install -o 61101 -m 600 /dev/null home/log
install -o 61102 -m 600 /dev/null project/log
control || [ "$(stat -c %i home/log)" = "$(stat -c %i project/log)" ] || fail "set-up: the numbers differ"
machines 3
for name in home project; do
	mkdir "$name-mount"
	for n in 1 2 3; do
		start "$name$n" on "$n" nfs-like -o "server=/mnt/$name,lookupcache=none,rw" "$name-mount"
		await said "$name$n" mounted
	done
done
mark 1 /mnt/home-mount /mnt/project-mount
build frame <<'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char** words) {
	struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
	struct sock_fprog filter = {1, &allow};
	if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) return 2;
	if (write(open(words[1], O_WRONLY | O_APPEND), "line\n", 5) != 5) return 3;
	if (count > 2 && write(1, "open\n", 5) == 5) pause();
}
END
start first on 1 setpriv --reuid 61101 --regid 61101 --clear-groups vp run --place here -c 'migrate 2; exec ./frame home-mount/log stay'
await said first open
try second 30 on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c 'migrate 3; exec ./frame project-mount/log'
expect 0 ""
