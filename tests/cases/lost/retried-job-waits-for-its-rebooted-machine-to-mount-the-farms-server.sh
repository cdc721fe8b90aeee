# A shot with --detach --retry was given a scene on one machine's own disk, and runs at the top of a mount that all machines have.
# That machine reboots, and mounts the server a few seconds after its daemon has started. The picture is on the server, or the shot
# is given up aloud as one that cannot be run again. Control: the machine mounts the server first.
machines_with_disks 4
file_server 1 2 3 4
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 env -C files vp run --detach --retry 2 --output /mnt/log -c '[ "$VP_ATTEMPT" != 1 ] || { touch /mnt/begun; sleep 1000; }; cat "$1" >picture' shot /mnt/ssd/scene)
await test -e begun
on 4 vp cluster down --keep
on 4 umount --lazy files
sleep 5
! control || file_server 4
on 4 vp cluster up
sleep 8
trigger file_server 4
try end 30 on 1 vp wait "$job"
[ -s server/picture ] || grep -q 'cannot be run again' end.err || fail "status $status. The server has no picture, the bare mount point has '$(ls files)', and the log says: $(tail -n 1 log)"
