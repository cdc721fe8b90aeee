# file_server MACHINE...: each sees /mnt/server as /mnt/files, through a mount of its own with NFS's caching. Data is trusted
# until the next open, and an open file's size for three seconds.
# With `staged=1`, a machine runs its /tmp/at-flush during its next flush, and its /tmp/deny makes its next lookup fail.
# With `own_numbers=1`, each machine numbers the inodes itself.
file_server() {
	gcc -O1 -DSTAGED="${staged:-0}" -DOWN_NUMBERS="${own_numbers:-0}" -D_GNU_SOURCE -I/usr/include/fuse3 -o view -x c - -lfuse3 <<'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdlib.h>
#include <unistd.h>
typedef struct fuse_file_info Open;
static int server;
#define AT(path) server, (path[1] ? path + 1 : ".")
static int result(long value) { return value < 0 ? -errno : value; }
static void* begin(struct fuse_conn_info* link, struct fuse_config* config) {
	config->entry_timeout = 0, config->attr_timeout = 3, config->use_ino = !OWN_NUMBERS, config->hard_remove = 1;
	return NULL;
}
static int look(const char* path, struct stat* s, Open* f) {
	if (STAGED && !f && path[1] && unlink("/tmp/deny") == 0) return -ENOENT;
	return result(f ? fstat(f->fh, s) : fstatat(AT(path), s, 0));
}
static int flush(const char* path, Open* f) { return system("! mv /tmp/at-flush /tmp/flushing || sh /tmp/flushing") ? -EIO : 0; }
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
		.truncate = cut, .release = leave, .mkdir = folder, .mknod = node, .unlink = erase, .flush = STAGED ? flush : NULL};
	return fuse_main(count, words, &calls, NULL);
}
END
	mkdir server files
	for n; do on "$n" ./view -o allow_other files; done
}
