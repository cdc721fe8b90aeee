# No attempt follows a `vp kill` of the job, also if the script's node has failed while `vp run --retry` was stopped by
# Ctrl-Z. The control loses no node.
cluster 4
export VP_NODE=1
start job vp run --retry 1 -c '[ "$VP_ATTEMPT" != 1 ] || migrate 4; : >"attempt$VP_ATTEMPT"; echo $$; sleep 600'
await said job .
id=$(cat job.out)
signal TSTP job
sleep 2 # Bash leaves any loop in which it hears that a child has stopped.
await grep -q '^State:.T' "/proc/${pid_of[job]}/status"
trigger vp cluster kill 4
trigger await listed '. == []'
sleep 2
try kill 20 vp kill -s KILL --job "$id"
signal CONT job
! within 5 test -e attempt2 || fail "the job runs again after fg; $seen"
