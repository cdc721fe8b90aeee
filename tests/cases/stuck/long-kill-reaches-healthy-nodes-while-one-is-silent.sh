# A script kills 70 workers with one command. The first is on a node that is silent for three seconds. The others, on the script's own node,
# get the signal at once. In the control no node is silent.
machines 4
cat >shot <<'END'
(migrate 4; : >far; sleep 60) & pids=$!
i=0; while [ $((i += 1)) -lt 70 ]; do (trap 'echo ended; exit' TERM; while :; do sleep 0.2; done) & pids="$pids $!"; done
until [ -e far ]; do sleep 0.05; done
echo ready
until [ -e go ]; do sleep 0.05; done
kill $pids; wait
END
start shot on 1 vp run --place here shot
await said shot ready
trigger unplug 4
: >go
sleep 2
count=$(grep -c ended shot.out || true)
[ "$count" = 69 ] || fail "$count of 69 workers on a healthy node had the signal after 2 s"
