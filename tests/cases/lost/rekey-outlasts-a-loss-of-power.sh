# `vp cluster rekey` replaces the cluster's secret and etcd's keys. If the power fails, none may be left empty: each is on the disk before it
# gets its name, and the names are when the command returns. A library notes the calls. Control: the files are replaced with sync and mv.
vp cluster plan farm 127.0.0.1 >/dev/null
etc=/mnt/farm/127.0.0.1/private
gcc -shared -fPIC -D_GNU_SOURCE -o notes.so -x c - <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void note(const char* what, ino_t inode, const char* name) {
  FILE* notes = fopen("/mnt/notes", "a");
  fprintf(notes, "%s %lu %s\n", what, inode, name), fclose(notes);
}
int fsync(int fd) {
  struct stat file;
  if (fstat(fd, &file) == 0) note("sync", file.st_ino, S_ISDIR(file.st_mode) ? "folder" : "file");
  return syscall(SYS_fsync, fd);
}
int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  struct stat file;
  if (fstatat(from_folder, from, &file, 0) == 0) note("rename", file.st_ino, to);
  return syscall(SYS_renameat2, from_folder, from, to_folder, to, 0);
}
int rename(const char* from, const char* to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }
END
for step in 1 2 3; do
	: >notes
	if control; then
		try rekey 20 env LD_PRELOAD=/mnt/notes.so sh -c "cp $etc/credentials $etc/draft && sync $etc/draft && mv $etc/draft $etc/credentials && sync $etc"
	else
		try rekey 20 env LD_PRELOAD=/mnt/notes.so vp cluster rekey --force $etc
	fi
	[ "$status" = 0 ] && grep -q '/credentials$' notes || fail "set-up: $seen"
	early=$(awk '$1 == "sync" { synced[$2] } $3 ~ /\/(credentials(\.new)?|etcd\.(crt|key|key\.next))$/ && !($2 in synced) { print $3; exit }' notes)
	[ -z "$early" ] || fail "in step $step, $early got its name before it was on the disk"
	[[ $(tail -n 1 notes) = sync*folder ]] || fail "step $step returned before the names were on the disk"
done
