# A script has a file on its machine's own disk, and its helper listens on a port, so `vp drain` gives 1. The script then removes its file.
# `vp drain --deadline 0` ends the helper, but moves the script, which nothing ties any more. Control: the file is on the shared disk.
machines_with_disks 4
cat >server.py <<'END'
import socket, time
server = socket.create_server(("127.0.0.1", 7777))
open("begun", "w").close()
time.sleep(1000)
END
start shot on 4 vp run --place here -c 'python3 server.py & echo >"$1"; touch noted; until [ -e go ]; do sleep 3; done
	rm "$1"; touch removed; until [ -e drained ]; do sleep 0.1; done; echo picture' shot "$(either ssd/note note)"
await test -e begun -a -e noted
try first 15 on 1 vp drain 4
[ "$status" = 1 ] || fail "set-up: $seen"
touch go
await test -e removed
sleep 5
try second 15 on 1 vp drain 4
try last 15 on 1 vp drain --deadline 0 4
touch drained
finish shot 10
[ "$output" = picture ] || fail "$seen. Before that: $(grep note second.err)"
