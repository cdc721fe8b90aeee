# A user removes the marker of a shared folder that all may write, and later puts another in its place. A node that then mounts the folder anew
# takes work. One that mounts another export there does not. Control: the marker is left alone.
ignored='' machines 2
file_server 1 2
chmod 777 server
mark 1 /mnt/files
await works 1,2
mount_again() {
	on 2 umount files
	await works 1
	start "view$1" on 2 nfs-like -o "server=/mnt/$2,lookupcache=none,rw" files
	await said "view$1" mounted
}
trigger victim rm -f server/.vp-shared
mount_again 3 server
within 10 works 1,2 || fail "with no marker: $(on 1 vp nodes)"
trigger victim sh -c 'echo 1234 >server/.vp-shared'
mount_again 4 server
within 10 works 1,2 || fail "with a user's marker: $(on 1 vp nodes)"
mkdir other
mount_again 5 other
within 10 eval 'on 1 vp nodes | grep "if the folder there is the right one\|lacks the shared folder" >/dev/null' || fail "$(on 1 vp nodes)"
! within 3 works 1,2 || fail "a node with another export works"
