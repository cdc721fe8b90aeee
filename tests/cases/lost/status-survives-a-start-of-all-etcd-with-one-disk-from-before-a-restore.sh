# All of etcd is restored from an early copy. Later the farm loses power, and one member alone is put back from a copy of the abandoned
# history, which has the longest log. What the two sound members hold lasts. Control: it gets the early copy.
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
vp cluster down --keep
put_back "$(either day6 day1)" 1
up_after vouch_for 2 3
try after 20 vp wait "$job"
[ "$status" = 7 ] || fail "$seen"
