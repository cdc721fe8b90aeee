# A shot with --detach --retry was given a scene on one machine's own disk, and runs at the top of a mount that this machine has.
# The machine takes over two minutes to boot, and mounts the server a few seconds after its daemon has started. The picture is on the server,
# or the shot is given up aloud. It is not written to the bare mount point. Control: the machine boots in 5 s.
# Time limit: 220 s
machines_with_disks 4
file_server 4
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 env -C files vp run --detach --retry 2 --output /mnt/log -c '[ "$VP_ATTEMPT" != 1 ] || { touch /mnt/begun; sleep 1000; }; cat "$1" >picture' shot /mnt/ssd/scene)
await test -e begun
on 4 vp cluster down --keep
on 4 umount --lazy files
sleep "$(either 125 5)"
on 4 vp cluster up
sleep 8
file_server 4
try end 30 on 1 vp wait "$job"
[ -s server/picture ] || grep -q 'cannot be run again' end.err || fail "$seen. The server has no picture, and the bare mount point has: $(ls files)"
