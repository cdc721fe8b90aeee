# Once a SIGKILL to a job's first session or group has returned 0, the job is over. It is not run again by --retry because the
# node of its first process had crashed a moment before. Control: no node fails.
cluster 6
export VP_NODE=1
script='migrate 5; { migrate 6; echo "attempt $VP_ATTEMPT"; sleep 1000; } & wait'
by_session=$(vp run --detach --retry 3 --output log1 -c "$script")
by_group=$(vp run --detach --retry 3 --output log2 -c "$script")
for log in log1 log2; do await grep -q attempt "$log"; done
trigger vp cluster pause 5
sleep 0.5
start session vp kill -s KILL --session "$by_session"
try group 20 vp kill -s KILL -- "-$by_group"
expect 0 ''
finish session 20
expect 0 ''
sleep 4
running=$(vp jobs --json | jq -c 'map(select(.state == "running").job)')
[ "$running" = "[]" ] || fail "vp kill gave 0, and jobs $running are running: $(grep -h attempt log1 log2 | paste -sd' ')"
