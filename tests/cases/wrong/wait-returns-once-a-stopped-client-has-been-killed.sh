# `vp run --retry 1` is stopped by Ctrl-Z, its script's node fails, and its user then gets rid of it with `kill -9`. Nothing of
# the job is left, and nobody will run it again, so `vp wait` gives its status. The control has no --retry.
cluster 4
export VP_NODE=1
start job vp run $(either '--retry 1' '') -c 'migrate 4; echo $$; while :; do sleep 0.2; done'
await said job .
signal TSTP job
sleep 2 # Bash leaves any loop in which it hears that a child has stopped.
await listed 'any(.state == "stopped")'
vp cluster kill 4
await listed 'length == 0'
sleep 2
signal KILL job
try waiter 45 vp wait "$(cat job.out)"
[ "$status" != none ] || fail "$seen"
