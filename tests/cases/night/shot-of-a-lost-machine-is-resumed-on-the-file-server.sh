# A farm has two machines: the file server, which also renders, and one that mounts it. A shot that was submitted on the second has failed,
# and that machine is off. The shot's folder is on the server's own disk, so `vp resume` renders it there. Control: it was submitted on the server.
machines 2
file_server 2
on 1 mount --bind server files
mkdir -m777 server/shot
home=$(either 2 1)
job=$(on $home env -C files/shot VP_NODE=$home vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
on 2 vp cluster kill 2
is_down() { on 1 vp nodes --json | jq -e 'any(.node == 2 and .state == "down")' >/dev/null; }
await is_down
try wait 15 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat server/shot/picture"
expect 0 rendered
