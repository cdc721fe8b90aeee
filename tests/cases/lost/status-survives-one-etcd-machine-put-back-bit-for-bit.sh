# One member of etcd is put back bit for bit, with its files' identities and its machine's memory, as a snapshot of a
# virtual machine would. A status that was told while another member was down is not lost.
# Time limit: 120 s
cluster 4
etcd=/run/cluster/private
vp cluster kill etcd1
mkdir snapshot && cp -a /dev/shm/vproc-*-etcd1 snapshot
mv $etcd/etcd1.data $etcd/original && cp -a $etcd/original $etcd/etcd1.data
vp cluster restart etcd1
sleep 2
vp cluster kill etcd3
job=$(vp run --detach --output /dev/null -c 'exit 7')
try before 20 vp wait "$job"
[ "$status" = 7 ] || fail "set-up: $seen"
vp cluster kill 1-4,etcd1,etcd2
if ! control; then
	rm -r $etcd/etcd1.data
	mv $etcd/original $etcd/etcd1.data
	cp snapshot/vproc-* /dev/shm
fi
vp cluster restart --no-wait etcd1,etcd3,1-4
sleep 10
vp cluster restart --no-wait etcd2
sleep 5
try after 40 vp wait "$job"
[[ $status =~ ^(7|75)$ ]] || fail "the job ended with 7, but $seen"
