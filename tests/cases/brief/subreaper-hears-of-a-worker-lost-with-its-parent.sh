# A worker and its parent are killed at the same moment. The subreaper above them collects both, as on Linux, also when it is
# their node's failure that killed them. Control: a plain SIGKILL.
cat >reaper.py <<'END'
import ctypes, os
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
if os.fork() == 0: os.execvp("vsh", ["vsh", "-c", "sleep 1000 & echo $VPID $! >pids; wait"])
while True:
    try: print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
    except ChildProcessError: break
END
cluster 5
lost=$(vp nodes --json | jq '[.[] | select(.node > 1 and .role != "coordinator").node] | last')
VP_NODE=1 start job vp run --place here python3 reaper.py
await test -s pids
for pid in $(cat pids); do vp migrate "$pid" "$lost"; done
if control; then vp kill -s KILL $(cat pids); else vp cluster kill "$lost" >/dev/null; fi
finish job 30
[ "$output" = '-9 -9' ] || fail "$seen"
