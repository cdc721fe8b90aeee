# A frame has set O_APPEND on a log, as make does, and has appended through a copy that came by a socket, when its daemon is paused and declared dead. Another job, with nothing on that node,
# then appends to the log. Its lines stay when the paused daemon goes on, or it fails. Control: no daemon is paused.
machines 4
caching='' file_server 1 2 3 4
echo begin >server/log
cat >frame.py <<'END'
import fcntl, os, socket, time
log = open("files/log", "r+")
fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
ends = socket.socketpair()
socket.send_fds(ends[0], [b"log"], [log.fileno()])
log = open(socket.recv_fds(ends[1], 3, 1)[1][0], "w")
print("the first job has rendered a tile", file=log, flush=True)
open("written", "w")
time.sleep(600)
END
start first on 1 vp run --place here -c '(migrate 4; exec python3 frame.py) & wait'
await test -e written
if ! control; then
	on 4 vp cluster pause 4 >/dev/null
	await eval "on 1 vp nodes --json | jq -e '.[3].state == \"down\"' >/dev/null"
fi
try second 20 on 2 vp run --place here -c 'for n in 1 2 3; do echo "done $n" >>files/log || exit; done'
if ! control; then
	on 4 vp cluster resume 4 >/dev/null
	await eval '! grep -qas "^python3.frame.py" /proc/[0-9]*/cmdline'
fi
sleep 2
output=$(grep -acx 'done [1-3]' server/log) || true
seen+=", and the log has $output of its 3 lines: $(paste -sd'|' server/log)"
expect_or_failure 3 'a write failed, since nobody can tell'
