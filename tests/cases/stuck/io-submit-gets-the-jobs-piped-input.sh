# A program reads its stdin, which is a pipe to `vp run`, with io_submit, and gets the bytes. Control: plain Linux.
build reader <<'END'
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
	char line[16];
	aio_context_t context = 0;
	struct iocb request = {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_buf = (long)line, .aio_nbytes = sizeof line}, *list = &request;
	struct io_event event;
	if (syscall(SYS_io_setup, 1, &context) != 0 || syscall(SYS_io_submit, context, 1, &list) != 1) return 1;
	return syscall(SYS_io_getevents, context, 1, 1, &event, 0) != 1 || write(1, line, event.res) != event.res;
}
END
trigger cluster 1
try job 10 sh -c "echo scene | $(either 'vp run' dash) -c ./reader"
expect 0 scene
