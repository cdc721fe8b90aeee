# A shot runs in a folder on the file server, with its log on its own machine's disk. It has failed, and that machine has since lost the mount.
# `vp resume` waits for it, and renders the shot once the mount is back. Control: the mount stays.
machines_with_disks 4
file_server 1 2 3 4
mark 1 /mnt/files
mkdir -m777 server/shot
job=$(on 4 env -C files/shot vp run --detach --retry 0 --output /mnt/ssd/log -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
trigger on 4 umount --lazy files
sleep 3
start wait on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat server/shot/picture"
within 3 ended wait || trigger file_server 4
finish wait 15
expect 0 rendered
[[ $(cat server/shot/picture) = rendered && ! -e files/shot ]] || fail "the server has no picture, or the bare mount point has it"
