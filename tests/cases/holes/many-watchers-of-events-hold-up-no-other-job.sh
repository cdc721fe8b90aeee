# One user opens 1,900 connections to node 3, asks each for events, and moves many processes between two other nodes.
# Nobody else is harmed. A limit of 3 GiB on node 3's processes stands in for its memory. Control: one connection.
# This speaks the client protocol; if that changes, the set-up fails until this follows.
cluster 4
prlimit --data=$((3 << 30)) vp cluster restart 3 >/dev/null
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
nodes = [connect(3) for _ in range(int(sys.argv[1]))]
for node in nodes: node.sendall(request(1, b"events", b"") + request(2, b"ping", b""))
for node in nodes:
    while (answer := receive(node))[:2] != b"\2\1": assert b"one user may have" in answer, answer
print("watching", flush=True)
time.sleep(100)
END
start moves attacker vp run --place here -c '
	trap : USR1
	for i in $(seq 40000); do { trap "migrate 2; migrate 4; migrate 2; exit" USR1; while :; do sleep 1000 & wait; done; } & done
	echo ready; until [ -e go ]; do sleep 0.1; done; kill -USR1 0; wait'
await said moves ready
start attack attacker python3 client.py "$(either 1900 1)"
await said attack watching
touch go
unharmed 12
