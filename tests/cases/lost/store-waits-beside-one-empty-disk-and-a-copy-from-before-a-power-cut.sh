# A job ends while the first etcd member is down. Then both other disks are lost: one is replaced by an empty one, and one by a copy from before
# its machine's last reboot, which was a power cut of the whole farm. As operations.md says, the store waits. It does not deny the job.
# Control: both new disks are empty.
cluster 1
vp cluster kill 1
sleep 1
vp cluster down --keep
cp -a "$VP_CLUSTER/private/etcd3.data" copy
vp cluster up
vp cluster kill etcd1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd[23].data
trigger cp -a copy "$VP_CLUSTER/private/etcd3.data"
try up 30 vp cluster up --timeout 15
if [ "$status" = 0 ]; then
	try after 20 vp wait "$job"
	expect 7 ""
fi
