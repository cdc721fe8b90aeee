# `vp cluster restore` refuses a running cluster, and a file that is missing, cut short or no snapshot, and changes nothing. It keeps the former
# data. One file that is restored twice makes two clusters, and the first's disks start no store, even on the operator's word.
# Nor do three empty disks, until `vp cluster found`. Control: nothing is refused.
refused() {
	control && return
	try refusal 20 "${@:2}"
	[[ $status = 1 ]] && grep -qE "$1" refusal.err || fail "${*:2}: $seen"
}
has_status() {
	try up 30 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
	try wait 20 vp wait "$1"
	expect "$2" ""
	vp cluster down --keep
}
cluster 1
early=$(vp run -d -c 'exit 5')
vp wait "$early" || true
store snapshot save /mnt/backup.db
late=$(vp run -d -c 'exit 7')
vp wait "$late" || true
refused 'is running' vp cluster restore backup.db
vp cluster down --keep
head -c -32 backup.db >short.db
echo text >text.db
for file in missing.db short.db text.db .; do refused "/mnt/$file: " vp cluster restore $file; done
refused 'same contents' vp cluster restore --token a-b backup.db
has_status "$late" 7

vp cluster restore backup.db
grep -qa "/vproc/jobs/$late" "$VP_CLUSTER"/private/etcd3.data/member.before/wal/*.wal || fail "the former data has not been kept"
has_status "$early" 5
mkdir first
cp -a --sparse=always "$VP_CLUSTER"/private/etcd?.data first
vp cluster restore backup.db
rm -r "$VP_CLUSTER"/private/etcd?.data
cp -a first/* "$VP_CLUSTER/private"
refused 'before a restore' vouch_for 1
refused 'before a restore' vp cluster up --timeout 4
rm -r "$VP_CLUSTER"/private/etcd?.data
refused 'empty disk' vp cluster up --timeout 4
vp cluster found
try up 30 vp cluster up
try job 20 vp run -c 'echo served'
expect 0 served
