# etcd has no majority, and jobs run on. `vp kill -s STOP --job A B C` stops all three at once, whatever it can then confirm.
# In the control etcd is sound.
cluster 4
for n in 1 2 3; do jobs[n]=$(vp run --detach --retry 1 sleep 1000); done
trigger vp cluster pause etcd1 etcd2
start stop vp kill -s STOP --job "${jobs[@]}"
within 10 listed 'all(.pid == 1 or .state == "stopped")' ||
	fail "after 10 s the jobs are $(vp ps --json | jq -c 'map(select(.pid != 1).state)')"
