# A shot was submitted at the top of a file server's mount. It is resumed while no machine has that mounted. It must wait or fail, and not
# give 0 with its picture in the bare mount point. Control: the mounts stay.
machines 3
file_server 1 2 3
mark 1 /mnt/files
job=$(on 1 env -C files vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && need -o picture sh -c "echo rendered >picture"')
on 1 vp wait "$job" || true
for n in 1 2 3; do trigger on $n umount --lazy files; done
sleep 2
try wait 15 on 1 sh -c "vp wait \$(vp resume $job)"
! control || expect 0 ''
[[ $status != 0 || -s server/picture ]] || fail "status 0, and the server has no picture. The bare mount point has: $(ls files)"
