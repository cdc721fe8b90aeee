# A shot ran in a folder on a mount that only its machine had. That machine is lost. On the others, an earlier `mkdir -p` has left a folder of
# the same name under the bare mount point. The resumed shot puts no picture there. Control: there is no such folder.
machines 3
file_server 3
mark 3 /mnt/files
mkdir -m777 server/shot
trigger mkdir -m777 files/shot
job=$(on 3 env -C files/shot vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
on 3 vp cluster kill 3
is_down() { on 1 vp nodes --json | jq -e 'any(.node == 3 and .state == "down")' >/dev/null; }
await is_down
try wait 10 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next"
[ ! -e files/shot/picture ] || fail "the picture is under the bare mount point, and $seen"
