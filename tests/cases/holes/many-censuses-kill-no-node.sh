# One user has 12,000 sleeping jobs and one of 100,000 processes, and asks node 3 for a census 16 times on each of 1,900 connections. Nobody else is harmed.
# A limit of 2 GiB on each daemon stands in for its memory. Control: he asks on one connection.
# This speaks the client protocol; if that changes, the set-up fails until this follows.
# Time limit: 290 s
prlimit --data=$((2 << 30)) vp cluster up --nodes 4 >/dev/null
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
launch = encode(3, b"vsh", b"-c", b"sleep 1000", 1, b"PATH=/mnt/bin:/usr/bin:/bin", b"/mnt", 0o22, 0, 0, b"", 0, 0)
rest = encode(0, b"", 0, b"", 0, 0, b"job", 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 2 * 10**9, 0, b"", 0, b"", 0, 1, 0, 0, 0, b"", 0, b"", 0, 0, 0, 0)
for round in range(60):
    nodes = [connect(1 + i % 4) for i in range(200)]
    for i, node in enumerate(nodes): node.sendall(request(1, b"run", encode(1 + round * 200 + i) + launch + rest))
    for node in nodes: receive(node), node.sendall(request(2, b"detach", b""))
    for node in nodes:
        while receive(node)[0] != 2: pass
        node.close()
questions = b"".join(request(call, b"census", b"") for call in range(1, 17))
print("asking", flush=True)
while True:
    try:
        nodes = [connect(3) for _ in range(int(sys.argv[1]))]
        for node in nodes: node.sendall(questions)
    except (OSError, struct.error): pass
    time.sleep(1)
    nodes.clear()
END
start many attacker vp run -c 'for i in $(seq 100000); do sleep 1000 & done; echo ready; wait'
within 100 said many ready || fail "set-up: the large job has not started"
start attack attacker python3 client.py "$(either 1900 1)"
within 140 said attack asking || fail "set-up: the jobs have not started"
unharmed 12
