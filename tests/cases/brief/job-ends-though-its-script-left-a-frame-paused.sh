# A script pauses a frame, and fails before it has continued it. As on Linux, the frame is hung up, so the job ends.
# The control runs it on plain Linux as an interactive shell would, in a group of its own.
cluster 3
cat >shot <<'END'
#!/bin/bash -e
sleep 600 &
sleep 0.5
kill -STOP $!
sleep 0.5
false
kill -CONT $!
END
chmod +x shot
if control; then
	try job 10 bash -o pipefail -c '(set -m; ./shot; exit) | cat' # cat ends with the frame.
else
	try job 10 vp run ./shot
fi
[ "$status" = 1 ] || fail "$seen: $(vp ps -o state=,command=)"
