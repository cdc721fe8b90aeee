# One user starts 4,500 jobs that go to sleep on node 3, each with as many `--need` options as a job may have. They count against his share of the
# node's memory: they may be refused, but nobody else is harmed. A limit of 2 GiB on node 3's processes stands in for its memory.
# Control: the jobs have no needs. This speaks the client protocol; if that changes, the set-up fails until this follows.
# Time limit: 290 s
cluster 4
prlimit --data=$((2 << 30)) vp cluster restart 3 >/dev/null
bystander
cat >client.py <<'END'
import os, resource, socket, struct, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
VERSION = 11
def varint(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
def encode(*values): return b"".join(varint(v) if isinstance(v, int) else varint(len(v)) + v for v in values)
def frame(payload): return struct.pack("<I", len(payload)) + payload
def request(call, name, body): return frame(encode(VERSION, call, name, body))
def receive(node): return node.recv(struct.unpack("<I", node.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
def connect(number):
    node = socket.socket(socket.AF_UNIX)
    node.connect("\0vproc/" + open(os.environ["VP_CLUSTER"] + f"/nodes/{number}").read().strip())
    node.sendall(frame(encode(VERSION, 0, 0, 0)))
    receive(node)
    return node
needs = [b"p%d:" % i + b" -c 1" * 203 for i in range(int(sys.argv[1]))]
launch = encode(3, b"vsh", b"-c", b"migrate 3 && sleep 1000", 1, b"PATH=/mnt/bin:/usr/bin:/bin", b"/mnt", 0o22, 0, 0, b"", 0, 0)
rest = encode(0, b"", 0, b"", 0, 0, b"job", 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 2 * 10**9, 0, b"", len(needs), *needs, b"", 0, 1, 0, 0, 0, b"", 0, b"", 0, 0, 0, 0)
try:
    for round in range(45):
        nodes = [connect((1, 2, 4)[i % 3]) for i in range(100)]
        for i, node in enumerate(nodes): node.sendall(request(1, b"run", encode(1 + round * 100 + i) + launch + rest))
        for node in nodes: receive(node), node.sendall(request(2, b"detach", b""))
        for node in nodes:
            while receive(node)[0] != 2: pass
            node.close()
        print("started", flush=True)
finally: print("done", flush=True)
END
start attack attacker python3 client.py "$(either 64 0)"
await said attack started
within 50 said attack done || true
unharmed 6
