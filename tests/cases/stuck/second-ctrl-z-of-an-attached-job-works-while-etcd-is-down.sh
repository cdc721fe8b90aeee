# etcd has no majority. A user who has attached to a `--detach --retry` job presses Ctrl-Z, types `fg`, and presses Ctrl-Z again.
# The job stops. In the control etcd is sound.
cluster 4
job=$(vp run --detach --retry 1 -c 'while sleep 0.2; do echo tick; done')
start attach vp attach "$job"
await said attach tick
sleep 1
has_stopped() { listed "any(.pid == $job and .state == \"stopped\")"; }
signal TSTP attach
sleep 1
await has_stopped
await grep -q '^State:.T' "/proc/${pid_of[attach]}/status"
trigger vp cluster pause etcd1 etcd2
signal CONT attach
await listed 'all(.state != "stopped")'
signal TSTP attach
sleep 1
within 10 has_stopped || fail "10 s after the second Ctrl-Z, the job is $(vp ps --json | jq -c 'map(select(.pid != 1).state)')"
