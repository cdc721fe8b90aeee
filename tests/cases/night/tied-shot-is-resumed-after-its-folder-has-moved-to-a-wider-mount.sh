# A shot was given a scene on one machine's own disk, and ran in a show's folder that was a mount of its own. It failed. Since then the machines
# mount the whole server, so the same folder is at the same path. `vp resume` renders it. Control: the mounts stay as they were.
machines_with_disks 4
mkdir -p server/show/shot files/show
for n in 1 2 3 4; do
	start "show$n" on $n nfs-like -o server=/mnt/server/show,lookupcache=none,actimeo=3,rw files/show
	await said "show$n" mounted
done
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 env -C files/show/shot vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && cat "$1" >picture' shot /mnt/ssd/scene)
on 1 vp wait "$job" || true
if ! control; then
	for n in 1 2 3 4; do on $n umount --lazy files/show; done
	file_server 1 2 3 4
fi
sleep 3
try wait 15 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat server/show/shot/picture"
expect 0 scene
