# The scratch folder is on a file server that has no symbolic links, as a Windows share may be. Jobs run, and leave no file there.
# Control: it has links.
gcc -D_GNU_SOURCE -I/usr/include/fuse3 -o view -x c - -lfuse3 <<'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>
typedef struct fuse_file_info Open;
static int result(long value) { return value < 0 ? -errno : value; }
static int server;
#define AT(path) server, (path[1] ? path + 1 : ".")
static int look(const char* path, struct stat* s, Open* f) { return result(fstatat(AT(path), s, 0)); }
static int make(const char* path, mode_t mode, Open* f) { return (int)(f->fh = openat(AT(path), f->flags, mode)) < 0 ? -errno : 0; }
static int take(const char* path, Open* f) { return make(path, 0, f); }
static int get(const char* path, char* data, size_t size, off_t at, Open* f) { return result(pread(f->fh, data, size, at)); }
static int put(const char* path, const char* data, size_t size, off_t at, Open* f) { return result(pwrite(f->fh, data, size, at)); }
static int folder(const char* path, mode_t mode) { return result(mkdirat(AT(path), mode)); }
static int erase(const char* path) { return result(unlinkat(AT(path), 0)); }
static int erase_folder(const char* path) { return result(unlinkat(AT(path), AT_REMOVEDIR)); }
int main(int count, char** words) {
	server = open("/mnt/server", O_PATH);
	const struct fuse_operations calls = {.getattr = look, .create = make, .open = take, .read = get, .write = put, .mkdir = folder,
		.unlink = erase, .rmdir = erase_folder};
	return fuse_main(count, words, &calls, NULL);
}
END
mkdir -m 1777 server scratch
trigger ./view -o allow_other scratch
vp cluster up --nodes 5 --scratch "/mnt/$(either scratch server)" >/dev/null
is_clear() { [ -z "$(ls -A server)" ]; }
try job 20 vp run -c 'test -d $TMPDIR && echo ran'
expect 0 ran
within 10 is_clear || fail "left: $(ls -A server | xargs)"
job=$(VP_NODE=5 vp run --detach --output later -c 'migrate 1; echo moved; until [ -e go ]; do sleep 0.1; done')
await test -s later
export VP_NODE=1
vp cluster kill 5
await eval 'vp nodes --json | jq -e ".[4].state == \"down\"" >/dev/null'
touch go
vp wait "$job"
within 20 is_clear || fail "left after a node's death: $(ls -A server | xargs)"
