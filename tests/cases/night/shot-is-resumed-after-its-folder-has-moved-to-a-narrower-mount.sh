# A shot ran in a show's folder on the file server, and failed. Since then the machines mount each show by itself, so the same folder
# is at the same path on all of them. `vp resume` renders it. Control: the mounts stay as they were.
machines 4
mkdir -p server/show/shot files/show
file_server 1 2 3 4
mark 1 /mnt/files/show
job=$(on 4 env -C files/show/shot vp run --detach --retry 0 -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
for n in $(either '1 2 3 4' ''); do
	on "$n" umount --lazy files
	start "show$n" on "$n" nfs-like -o server=/mnt/server/show,lookupcache=none,actimeo=3,rw files/show
	await said "show$n" mounted
done
sleep 3
try wait 15 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat server/show/shot/picture"
expect 0 rendered
