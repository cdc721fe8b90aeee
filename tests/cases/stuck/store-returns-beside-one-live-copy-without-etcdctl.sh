# One etcd member is moved to a new disk, with a copy of its folder that was made while it ran. The other two keep their disks, and all
# three machines boot. The store returns, also on machines that have no etcdctl, which the package does not depend on.
# Control: the copy takes `snap` first.
cluster 1
install -dm700 copy copy/member
cp -a "$VP_CLUSTER/private/etcd3.data/member/$(either wal snap)" copy/member
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
sleep 2
cp -a "$VP_CLUSTER/private/etcd3.data/member/$(either snap wal)" copy/member
vp cluster down --keep
rm -r "$VP_CLUSTER/private/etcd3.data"
cp -a copy "$VP_CLUSTER/private/etcd3.data"
mkdir programs
ln -s /usr/bin/* programs
rm programs/etcdctl
try up 30 env PATH=/mnt/bin:/mnt/programs vp cluster up --timeout 20
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
expect 7 ""
