# All of etcd is restored from an early copy, as operations.md says. Then one member alone is put back from a later copy, which has a longer
# log than the others have by now. The guard "holds the member back until an old or empty disk can do no harm", so what the two sound
# members hold lasts. Control: it gets the early copy.
put_back() { rm -r "$VP_CLUSTER/private/etcd$2.data" && cp -a "$1/etcd$2.data" "$VP_CLUSTER/private"; }
back_up() { vp cluster down --keep && mkdir "$1" && cp -a --sparse=always "$VP_CLUSTER"/private/etcd?.data "$1"; }
cluster 1
back_up day1
for day in 2 3 4 5 6; do
	vp cluster up
	vp run -c true
	back_up "day$day"
done
restore_copy day1/etcd1.data
vp cluster up
vp count nuke 30
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp cluster kill etcd1
put_back "$(either day6 day1)" 1
for server in etcd1 etcd2 etcd3 1; do
	try restart 20 vp cluster restart "$server"
	[ "$status" = 0 ] || fail "$server: $seen"
	sleep 2
done
try after 20 vp wait "$job"
[ "$status" = 7 ] || fail "$seen"
