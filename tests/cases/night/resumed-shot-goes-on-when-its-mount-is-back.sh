# A shot was submitted at the top of a file server's mount. It is resumed just before the machines mount that again, one after another.
# It waits, and its picture is on the server. Control: the mounts stay.
machines 3
file_server 1 2 3
mark 1 /mnt/files
job=$(on 1 env -C files vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && need -o picture sh -c "echo rendered >picture"')
on 1 vp wait "$job" || true
for n in 1 2 3; do trigger on $n umount --lazy files; done
sleep 2
start wait on 1 sh -c "next=\$(vp resume $job) && vp wait \$next"
for n in 3 2 1; do
	within 2 ended wait || true
	trigger file_server $n
done
finish wait 30
expect 0 ''
[ -s server/picture ] || fail "status 0, and the server has no picture. The bare mount point has: $(ls files)"
