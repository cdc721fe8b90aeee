# The file server tells that a folder has changed only by its time, and is mounted with the default options. A script looks for each frame,
# has it rendered on another machine, and looks again. It finds them all. Control: the server counts changes, and the operator says so.
. lib/served_by_network.sh
declared='--exact overlay' plan='--tag 2=second' machines 2
locking=$(either uncounted '') networked_file_server 1 2
mark 1 /mnt/files $(either '' --counts-changes)
await works 1,2
try job 60 on 1 vp run --place here -c 'for n in $(seq 30); do
	[ -e files/$n.exr ] || need -t second touch files/$n.exr
	[ -e files/$n.exr ] || echo "$n is missing"
done'
expect 0 ''
