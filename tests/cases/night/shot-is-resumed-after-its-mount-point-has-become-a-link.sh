# A shot ran on the file server, and failed. Since then the machines mount that server at another path, and the old one is a link to it.
# `vp resume` renders the shot. Control: the mounts stay as they were.
machines 4
mkdir -p server/shot pool
file_server 1 2 3 4
mark 1 /mnt/files
job=$(on 4 env -C files/shot vp run --detach --retry 0 -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
for n in $(either '1 2 3 4' ''); do
	on "$n" umount --lazy files
	start "pool$n" on "$n" nfs-like -o server=/mnt/server,lookupcache=none,actimeo=3,rw pool
	await said "pool$n" mounted
done
trigger rmdir files
trigger ln -s pool files
sleep 3
try wait 15 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat server/shot/picture"
expect 0 rendered
