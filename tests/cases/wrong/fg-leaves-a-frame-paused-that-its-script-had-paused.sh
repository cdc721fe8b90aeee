# A script pauses a frame, which has a group of its own. The artist presses Ctrl-Z and types `fg`. The frame stays paused, as on Linux.
# The control has no Ctrl-Z.
set +m # Bash leaves any loop in which it hears that a child has stopped.
cluster 3
cat >shot <<'END'
#!/bin/bash
setsid sh -c 'while :; do echo step >>cache; sleep 0.05; done' &
until [ -s cache ]; do sleep 0.1; done
kill -STOP -- -$!
sleep 0.5
before=$(wc -l <cache)
echo paused
until [ -e go ]; do sleep 0.1; done
echo "$(($(wc -l <cache) - before)) steps"
kill -KILL -- -$!
END
chmod +x shot
start job vp run ./shot
await said job paused
trigger signal TSTP job
trigger await grep -q '^State:.T' "/proc/${pid_of[job]}/status"
signal CONT job
sleep 1
touch go
finish job 20
expect 0 "paused 0 steps"
