# The file server is mounted by FUSE and keeps the record locks itself. A program takes a read lock on a whole file, and ends. One on
# another machine then takes a read lock, and makes it a write lock. Control: both run on one machine.
machines 3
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
	config->entry_timeout = config->attr_timeout = 0, config->use_ino = config->hard_remove = 1;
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
static int leave(const char* path, Open* f) { return close(f->fh); }
static int erase(const char* path) { return result(unlinkat(AT(path), 0)); }
static int lock(const char* path, Open* f, int how, struct flock* range) {
	range->l_pid = 0;
	const int outcome = result(fcntl(f->fh, how == F_GETLK ? F_OFD_GETLK : how == F_SETLK ? F_OFD_SETLK : F_OFD_SETLKW, range));
	range->l_pid = 0;
	return outcome;
}
int main(int count, char** words) {
	server = open("/mnt/server", O_PATH);
	const struct fuse_operations calls = {.init = begin, .getattr = look, .create = make, .open = take, .read = get, .write = put,
		.release = leave, .unlink = erase, .lock = lock};
	return fuse_main(count, words, &calls, NULL);
}
END
mkdir server files
for n in 1 2 3; do on $n ./view -o allow_other files; done
: >server/file
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, sys
file = open("files/file", "r+")
fcntl.lockf(file, fcntl.LOCK_SH)
if sys.argv[1] == "write":
    try: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError: sys.exit(print("refused"))
print("got", flush=True)
END
chmod +x frame
try shot 20 on 1 vp run --place here -c './frame read; (migrate $1; exec ./frame write)' shot "$(either 2 1)"
expect 0 "got got"
