# One user opens 1,900 connections to each of eight nodes, and on each waits 16 times for one job, whose record is large. The job ends.
# Nobody else is harmed. A limit of 2 GiB on each daemon stands in for its memory. Control: one connection to each node.
# This speaks the client protocol; if that changes, the set-up fails until this follows.
prlimit --data=$((2 << 30)) vp cluster up --nodes 8 >/dev/null
export VP_NODE=1
workers=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
start bystander victim vp run --place here -c 'for n in $1; do { migrate $n; until [ -e end ]; do sleep 0.2; done; } & pids="$pids $!"; done
	echo ready; for pid in $pids; do wait $pid; echo "$WAIT_REASON"; done' vsh "$workers"
await said bystander ready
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
nodes = [connect(sys.argv[3]) for _ in range(int(sys.argv[1]))]
for node in nodes: node.sendall(b"".join(request(i, b"wait", encode(int(sys.argv[2]), 0)) for i in range(1, 17)) + request(20, b"ping", b""))
for node in nodes:
    while (answer := receive(node))[:2] != b"\x14\1": assert b"one user may have" in answer, answer
print("waiting", flush=True)
time.sleep(100)
END
start big attacker vp run --place here -c '
	for i in $(seq 200); do need sh -c "exit 1" $i $(printf "%03000d" $i); vpnotice "$i $(printf "%03000d" $i)"; done 2>/dev/null
	echo ready $$; until [ -e go ]; do sleep 0.1; done'
await said big ready
for n in $(seq 8); do start attack$n attacker python3 client.py "$(either 1900 1)" "$(cut -d' ' -f2 big.out)" $n; done
for n in $(seq 8); do await said attack$n waiting; done
touch go
all_run() { vp cluster status --json | jq -e 'all(.pid)' >/dev/null; }
lost_one() { ! all_run; }
await ended big
! within 3 lost_one || fail "daemons have died: $(grep -l bad_alloc "$VP_CLUSTER"/private/logs/node-*.log | xargs -r -n 1 basename | paste -sd' ')"
touch end
finish bystander 20
expect 0 "ready exited exited exited"
