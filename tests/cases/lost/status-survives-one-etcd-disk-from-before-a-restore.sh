# On Wednesday all of etcd is restored from Monday's copy, as operations.md says. Then one member's disk is damaged, and it alone is put
# back from its latest copy, Tuesday's. The guard "holds the member back until an old or empty disk can do no harm", so what is confirmed
# afterwards lasts. Control: it gets Monday's copy.
put_back() { rm -r "$VP_CLUSTER/private/etcd$2.data" && cp -a "$1/etcd$2.data" "$VP_CLUSTER/private"; }
back_up() { vp cluster down --keep && mkdir "$1" && cp -a --sparse=always "$VP_CLUSTER"/private/etcd?.data "$1"; }
cluster 1
vp count nuke 40
back_up monday
vp cluster up
for i in 1 2 3; do vp run -c true; done
back_up tuesday
restore_copy monday/etcd1.data
vp cluster up
vp count nuke 30
for i in 1 2 3 4 5 6 7 8 9 10; do vp run -c true; done
vp cluster kill etcd1
put_back "$(either tuesday monday)" 1
vp cluster restart etcd1

job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp count nuke 2

# Some day the first member is elected, and some day the daemon is restarted.
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
	move-leader "$(store member list | grep etcd1: | cut -d, -f1)"
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
count=$(vp count --json | jq -c 'map(.count)')
[ "$status $count" = "7 [2]" ] || fail "the count is $count, and $seen"
