# A show has a server of its own, mounted inside the farm's files. A shot there was given a scene on one machine's own disk, and failed.
# It is resumed while that machine has the outer mount, and not yet the show's. It waits, and its picture reaches the show's server.
# Control: the show stays mounted.
machines_with_disks 4
file_server 1 2 3 4
mkdir show server/show
mount_show() {
	start "$2" on "$1" nfs-like -o server=/mnt/show,lookupcache=none,actimeo=3,rw files/show
	await said "$2" mounted
}
for n in 1 2 3 4; do mount_show $n "show$n"; done
mark 1 /mnt/files /mnt/files/show
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 env -C files/show vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && cat "$1" >picture' shot /mnt/ssd/scene)
on 1 vp wait "$job" || true
trigger on 4 umount --lazy files/show
sleep 3
start wait on 1 sh -c "next=\$(vp resume $job) && vp wait \$next"
within 5 ended wait || trigger mount_show 4 again
finish wait 15
[ ! -e server/show/picture ] || fail "the picture is under the bare mount point, and $seen"
[[ $status = 0 && -s show/picture ]] || fail "$seen"
