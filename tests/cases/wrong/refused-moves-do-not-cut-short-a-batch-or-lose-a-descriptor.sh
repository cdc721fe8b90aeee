# Refused moves interrupt a recvmsg that later gets a descriptor, a recvmmsg, a sendmmsg and a pwritev2. Each is whole.
build client <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>
static char bytes[1 << 20];
static void await_turn(const char* name) {
	dprintf(2, "%s\n", name);
	while (access(name, F_OK) != 0) usleep(10000);
}
static int drain(int fd, long size) { return recv(fd, bytes, size, MSG_WAITALL) == size; }
int main(void) {
	int stream[2], packets[2];
	union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(int))]; } control = {0};
	struct iovec half = {bytes, sizeof bytes / 2}, word = {bytes, 4}, words = {bytes, 8};
	struct mmsghdr batch[2] = {{{.msg_iov = &half, .msg_iovlen = 1}}, {{.msg_iov = &half, .msg_iovlen = 1}}};
	struct msghdr message = {.msg_iov = &word, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
	if (socketpair(AF_UNIX, SOCK_STREAM, 0, stream) || socketpair(AF_UNIX, SOCK_DGRAM, 0, packets)) return 2;
	dprintf(2, "%d\n", getpid());
	if (fork() == 0) {
		control.header = (struct cmsghdr){CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
		*(int*)CMSG_DATA(&control.header) = open("/dev/null", O_RDONLY);
		send(stream[1], "head", 4, 0), await_turn("message"), sendmsg(stream[1], &message, 0);
		send(packets[1], "one", 3, 0), await_turn("packets"), send(packets[1], "two", 3, 0);
		await_turn("batch"), drain(stream[1], sizeof bytes);
		await_turn("vector"), drain(stream[1], sizeof bytes / 2);
		_exit(0);
	}
	message.msg_iov = &words;
	printf("%zd ", recvmsg(stream[0], &message, MSG_WAITALL));
	printf("%d ", CMSG_FIRSTHDR(&message) != NULL && close(*(int*)CMSG_DATA(&control.header)) == 0);
	printf("%d ", recvmmsg(packets[0], batch, 2, 0, NULL));
	printf("%d ", sendmmsg(stream[0], batch, 2, 0));
	printf("%u %u ", batch[0].msg_len, batch[1].msg_len);
	printf("%zd\n", pwritev2(stream[0], &half, 1, -1, 0));
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./client
for turn in message packets batch vector; do
	within 10 grep -q $turn job.err || break
	sleep 0.3
	for _ in 1 2; do trigger vp migrate "$(head -n 1 job.err)" 2 2>/dev/null || true; done
	touch $turn
done
finish job 10
expect 0 "8 1 2 2 524288 524288 524288"
