# Under `vp run shot 2>&1 | tee log` the shot sends both streams to a log of its own, and loses a frame with its node. The calling script's stderr is a socket,
# as under systemd. The loss is told, in the pipe or on that socket. Control: the shot keeps its streams.
cluster 5
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot <<END
$(either 'exec >shot.log 2>&1' :)
{ migrate $1; : >begun; sleep 100; } &
wait
END
cat >service.py <<'END'
import socket, subprocess
ours, theirs = socket.socketpair()
subprocess.run(["bash", "-c", "vp run --place here shot 2>&1 | tee log; echo status $PIPESTATUS"], stderr=theirs)
theirs.close()
print(ours.recv(4096).decode(), flush=True)
open("over", "w")
END
start job env VP_NODE="$2" python3 service.py
await test -e begun
sleep 3
vp cluster kill "$1"
await test -e over
grep -q "node failure" job.out job.err || fail "nothing tells of the lost frame: $(cat job.out job.err)"
