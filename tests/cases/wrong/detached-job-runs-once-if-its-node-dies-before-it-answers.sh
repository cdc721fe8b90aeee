# `vp run --detach`, repeated until it gives 0, renders once, although the node that it has asked dies while etcd stalls.
machines 4
workstation
pkill -STOP -x etcd
start run on 9 sh -c 'export VP_NODE=4
	until vp run --detach --retry 1 -c "echo rendered >>done"; do [ $? = 75 ] || exit 1; VP_NODE=1; done'
sleep 1
trigger on 4 vp cluster kill 4
pkill -CONT -x etcd
finish run 40
[ "$status" = 0 ] || fail "$seen"
on 1 vp wait "$output" || fail "the job failed; $seen"
for job in $(on 1 vp jobs --json | jq '.[].job'); do on 1 vp wait "$job" || true; done
[ "$(paste -sd' ' done)" = rendered ] || fail "the job has run $(wc -l <done) times; $seen"
