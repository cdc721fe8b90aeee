# The same as frame-spares-its-folders-successor-on-a-fuse-file-server, where each machine numbers the inodes itself, as with sshfs. The
# folder is renamed through the mount of the machine where the job began. Control: the folder stays.
machines 2
mkdir server files
cat >view.c <<'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdio.h>
#include <unistd.h>
typedef struct fuse_file_info Open;
static int server;
#define AT(path) server, (path[1] ? path + 1 : ".")
static int result(long value) { return value < 0 ? -errno : value; }
static void* begin(struct fuse_conn_info* link, struct fuse_config* config) {
	config->entry_timeout = config->attr_timeout = 0;
	return NULL;
}
static int look(const char* path, struct stat* s, Open* f) { return result(fstatat(AT(path), s, 0)); }
static int make(const char* path, mode_t mode, Open* f) {
	f->fh = openat(AT(path), f->flags, mode);
	return (int)f->fh < 0 ? -errno : 0;
}
static int take(const char* path, Open* f) { return make(path, 0, f); }
static int get(const char* path, char* data, size_t size, off_t at, Open* f) { return result(pread(f->fh, data, size, at)); }
static int put(const char* path, const char* data, size_t size, off_t at, Open* f) { return result(pwrite(f->fh, data, size, at)); }
static int leave(const char* path, Open* f) { return close(f->fh); }
static int folder(const char* path, mode_t mode) { return result(mkdirat(AT(path), mode)); }
static int move(const char* from, const char* to, unsigned flags) { return result(renameat2(AT(from), AT(to), flags)); }
int main(int count, char** words) {
	server = open("/mnt/server", O_PATH);
	const struct fuse_operations calls = {.init = begin, .getattr = look, .create = make, .open = take, .read = get, .write = put,
		.release = leave, .mkdir = folder, .rename = move};
	return fuse_main(count, words, &calls, NULL);
}
END
gcc -O1 -D_GNU_SOURCE -I/usr/include/fuse3 -o view view.c -lfuse3
for n in 1 2; do on $n ./view -o allow_other files; done
mkdir server/work
start shot on 1 sh -c 'cd files/work; exec vp run -c "migrate 2; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done; echo mine >frame"'
await said shot ready
trigger on 1 mv files/work files/published
mkdir -p server/work
echo other >server/work/frame
touch go
finish shot 20
[ "$(cat server/work/frame)" = "$(either other mine)" ] || fail "the new folder's frame is now '$(cat server/work/frame)'; $seen"
