# "Start the service, whatever has become of the disk." Two of etcd's machines come back with new disks, while the third has run all along
# and has every record. The farm serves again. Control: one disk is new.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp cluster kill etcd2,etcd3
rm -r "$VP_CLUSTER/private/etcd2.data" /dev/shm/vproc-*-etcd[23]
trigger rm -r "$VP_CLUSTER/private/etcd3.data"
try up 40 vp cluster up
try job 15 vp run -c 'echo served'
expect 0 served
try after 10 vp wait "$job"
expect 7 ""
