# A shot with --detach --retry was given a scene on one machine's own disk, and runs at the top of a mount that all machines have.
# That machine reboots, and mounts the server a few seconds after its daemon has started. The picture is on the server.
# Control: the machine mounts the server first.
machines_with_disks 4
file_server 1 2 3 4
mark 1 /mnt/files
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 env -C files vp run --detach --retry 2 --place here --output /mnt/log -c '[ "$VP_ATTEMPT" != 1 ] || { touch /mnt/begun; sleep 1000; }; cat "$1" >picture' shot /mnt/ssd/scene)
await test -e begun
on 4 vp cluster down --keep
on 4 umount --lazy files
sleep 5
! control || file_server 4
on 4 vp cluster up
sleep 8
trigger file_server 4
try end 30 on 1 vp wait "$job"
[[ $status = 0 && $(cat server/picture) = scene && ! -e files/picture ]] || fail "$seen. The bare mount point has: $(ls files)"
