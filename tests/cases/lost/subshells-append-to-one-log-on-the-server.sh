# Each background subshell of a `#!/bin/sh` script runs one program, and then another that appends to one log on the file
# server. Every line is there.
machines 4
# Each machine sees /mnt/server as /mnt/files, through a mount of its own with NFS's caching: data is trusted until the next
# open, and an open file's size for three seconds.
gcc -O1 -D_GNU_SOURCE -I/usr/include/fuse3 -o view -x c - -lfuse3 <<'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>
typedef struct fuse_file_info Open;
static int server;
#define AT(path) server, (path[1] ? path + 1 : ".")
static int result(long value) { return value < 0 ? -errno : value; }
static void* begin(struct fuse_conn_info* link, struct fuse_config* config) {
	config->entry_timeout = 0, config->attr_timeout = 3, config->use_ino = config->hard_remove = 1;
	return NULL;
}
static int look(const char* path, struct stat* s, Open* f) { return result(f ? fstat(f->fh, s) : fstatat(AT(path), s, 0)); }
static int make(const char* path, mode_t mode, Open* f) {
	f->fh = openat(AT(path), O_RDWR | (f->flags & (O_CREAT | O_EXCL | O_TRUNC)), mode);
	return (int)f->fh < 0 ? -errno : 0;
}
static int take(const char* path, Open* f) { return make(path, 0, f); }
static int get(const char* path, char* data, size_t size, off_t at, Open* f) { return result(pread(f->fh, data, size, at)); }
static int put(const char* path, const char* data, size_t size, off_t at, Open* f) { return result(pwrite(f->fh, data, size, at)); }
static int cut(const char* path, off_t size, Open* f) { return f ? result(ftruncate(f->fh, size)) : -ENOSYS; }
static int leave(const char* path, Open* f) { return close(f->fh); }
static int folder(const char* path, mode_t mode) { return result(mkdirat(AT(path), mode)); }
static int node(const char* path, mode_t mode, dev_t device) { return result(mknodat(AT(path), mode, device)); }
static int erase(const char* path) { return result(unlinkat(AT(path), 0)); }
int main(int count, char** words) {
	server = open("/mnt/server", O_PATH);
	const struct fuse_operations calls = {.init = begin, .getattr = look, .create = make, .open = take, .read = get, .write = put,
		.truncate = cut, .release = leave, .mkdir = folder, .mknod = node, .unlink = erase};
	return fuse_main(count, words, &calls, NULL);
}
END
mkdir server files
view_on() { for n; do on "$n" ./view -o allow_other files; done; }
view_on 1 2 3 4
printf '#!/bin/sh\nsleep 0.$1; echo frame $1; hostname >&2\n' >frame
printf '#!/bin/sh\nfor frame in 1 2 3 4 5 6 7 8; do { /bin/true; ./frame $frame >>files/log; } & done\nwait\n' >shot
chmod +x frame shot
try shot 30 on 1 $(either "vp run" env) ./shot
lines=$(grep -c '^frame .$' server/log || true)
[[ $status != 0 || $lines = 8 ]] || fail "the log has $lines lines of 8; $seen"
expect 0 ""
