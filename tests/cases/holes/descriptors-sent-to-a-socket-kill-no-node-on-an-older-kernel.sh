# As descriptors-sent-to-a-nodes-socket-kill-no-node, but node 3's kernel cannot refuse descriptors, like Debian 12's own.
build older <<'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
int main(int, char** words) {  // Runs a command for which setsockopt does not know SO_PASSRIGHTS.
  struct sock_filter steps[] = {LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 3),
                                LOAD(args[2]), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 83, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {6, steps};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) || execvp(words[1], words + 1);
}
END
cluster 4
./older vp cluster restart 3 >/dev/null
bystander
cat >send.py <<'END'
import os, socket, struct, sys, time
seconds = int(sys.argv[1])
far = socket.create_server(("127.0.0.1", 0))
def lingering():  # A connection with unsent data, whose last close waits.
    one = socket.create_connection(far.getsockname())
    one.setblocking(False)
    try:
        while True: one.send(bytes(1 << 16))
    except BlockingIOError: pass
    if seconds: one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, seconds))
    return one
def connect():
    node = socket.socket(socket.AF_UNIX)
    node.connect("\0vproc/" + open(os.environ["VP_CLUSTER"] + "/nodes/3").read().strip())
    return node
kept = []
for attempt in range(5):
    node = connect()
    if os.fork() == 0:  # The sender's own references go with its exit, which does not wait.
        ones = [lingering() for _ in range(4)]
        try:
            node.send(struct.pack("<I", 390000) + bytes(100000))  # The node reads this first.
            socket.send_fds(node, [b"x"], [one.fileno() for one in ones])
        except OSError: pass
        os.closerange(ones[0].fileno(), ones[-1].fileno() + 1)
        os._exit(0)
    kept.append(node)
    time.sleep(0.2)
print("sent", flush=True)
time.sleep(60)
END
start attack attacker python3 send.py "$(either 30 0)"
sleep 1
unharmed 12
