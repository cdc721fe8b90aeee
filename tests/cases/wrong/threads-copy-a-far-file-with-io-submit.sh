# A frame copies its input to its output with io_submit, last block first. Both are another node's files. A second thread collects the events,
# and finds each request as it was given. Control: the frame runs on the script's node.
build frame <<'END'
#include <linux/aio_abi.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { block = 100000, blocks = 20 };
static char data[blocks][block];
static struct iocb requests[blocks], *list[blocks];
static aio_context_t context;
static void* collect(void* unused) {
	for (int left = 2 * blocks; left > 0; --left) {
		struct io_event event;
		if (syscall(SYS_io_getevents, context, 1, 1, &event, 0) != 1) _exit(3);
		struct iocb* request = (struct iocb*)event.obj;
		if (request != &requests[event.data] || event.res <= 0 || request->aio_fildes > 1) _exit(4);
		if (request->aio_lio_opcode == IOCB_CMD_PWRITE) continue;
		request->aio_lio_opcode = IOCB_CMD_PWRITE, request->aio_fildes = 1, request->aio_nbytes = event.res;
		if (syscall(SYS_io_submit, context, 1, &request) != 1) _exit(5);
	}
	return unused;
}
int main(void) {
	pthread_t collector;
	if (syscall(SYS_io_setup, 2 * blocks, &context) != 0 || pthread_create(&collector, NULL, collect, NULL) != 0) return 2;
	for (int i = 0; i < blocks; ++i) {
		requests[i] = (struct iocb){.aio_data = i, .aio_lio_opcode = IOCB_CMD_PREAD, .aio_buf = (long)data[i], .aio_nbytes = block, .aio_offset = i * block};
		list[blocks - 1 - i] = &requests[i];
	}
	return syscall(SYS_io_submit, context, blocks, list) != blocks || pthread_join(collector, NULL) != 0;
}
END
head -c 1950000 /dev/urandom >scene
cluster 2
try job 30 env VP_NODE=1 vp run --place here -c "(migrate $(either 2 1); exec ./frame) <scene >copy && cmp scene copy && echo same"
expect 0 same
