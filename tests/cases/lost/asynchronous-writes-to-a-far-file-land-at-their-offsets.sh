# A frame writes two tiles of its output with io_submit, the second one first, as fio and qemu-img do. Each lands at its offset.
# Control: the frame runs on the script's node.
machines 2
build frame <<'END'
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>
static aio_context_t context;
static int put(const char* tile, int offset) {
	struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = 1, .aio_buf = (long)tile, .aio_nbytes = 4, .aio_offset = offset}, *list = &write;
	struct io_event done;
	return syscall(SYS_io_submit, context, 1, &list) == 1 && syscall(SYS_io_getevents, context, 1, 1, &done, 0) == 1 && done.res == 4;
}
int main() { return !(syscall(SYS_io_setup, 4, &context) == 0 && put("two\n", 4) && put("one\n", 0)); }
END
cat >shot <<'END'
{ (migrate "$1"; exec ./frame); } >picture || exit
cat picture
END
try shot 30 on 1 vp run --place here shot "$(either 2 1)"
expect 0 "one two"
