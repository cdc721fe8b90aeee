# Jobs use an NFS 4 mount with default options once the operator has said that its server counts changes. That word outlasts a new tag,
# keeps the folder's tag, and says nothing of another server's mount inside the folder. Control: the operator has said so of all FUSE.
. lib/served_by_network.sh
declared="--exact overlay $(either '' '--refreshable fuse')" plan='--tag 1-2=render' machines 2
networked_file_server 1 2
mkdir server/inner other
for n in 1 2; do
	start "inner$n" on "$n" nfs-like -o server=/mnt/other,address=198.18.0.101,rw files/inner
	await said "inner$n" mounted
done
echo scene | tee server/scene >other/scene
reads() { try job 20 on 1 vp run --place here -c "migrate 2; cat files/$1"; }

mark 1 --tag render /mnt/files
reads scene
control || { [ "$status" != 0 ] && grep -q 'mark --counts-changes /mnt/files`' job.err; } || fail "with no word: $seen"
mark 1 --counts-changes /mnt/files
on 1 vp cluster mark --list | grep -q 'counted.*render' || fail "the tag is lost: $(on 1 vp cluster mark --list)"
mark 1 /mnt/files
reads scene
expect 0 scene
reads inner/scene
control || { [ "$status" != 0 ] && grep -q 'mark --counts-changes /mnt/files/inner`' job.err; } || fail "on the other server: $seen"
mark 1 --ignore --counts-changes /mnt/files/inner
reads inner/scene
expect 0 scene
