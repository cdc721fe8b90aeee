# A program that holds a file in /proc is given 300 ms to close it before its move is refused. Load can only make that longer.
cluster 2
export VP_NODE=1
start job vp run --place here python3 -c 'import os; held = open("/proc/meminfo"); print(os.getpid(), flush=True)
while True: pass'
await said job .
began=$(date +%s%3N)
try move 20 vp migrate "$(cat job.out)" 2
[ "$status" = 1 ] && grep -q meminfo move.err || fail "$seen"
refused=$(stat -c %.3Y move.err | tr -d .)
((refused - began >= 280)) || fail "the move was refused after $((refused - began)) ms"
