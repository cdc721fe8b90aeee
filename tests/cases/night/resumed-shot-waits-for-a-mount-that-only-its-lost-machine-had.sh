# A shot was submitted at the top of a mount that only its own machine had. That machine is lost, and the shot is resumed just before the
# others mount the server. It waits, and its picture is on the server. Control: the others have mounted it by then.
machines 4
file_server 4
mark 4 /mnt/files
job=$(on 4 env -C files VP_NODE=4 vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && echo rendered >picture')
on 1 vp wait "$job" || true
on 4 vp cluster kill 4
is_down() { on 1 vp nodes --json | jq -e 'any(.node == 4 and .state == "down")' >/dev/null; }
await is_down
! control || file_server 1 2 3
start wait on 1 sh -c "next=\$(vp resume $job) && vp wait \$next"
within 2 ended wait || true
trigger file_server 1 2 3
finish wait 30
expect 0 ''
[ -s server/picture ] || fail "status 0, and the server has no picture. The bare mount point has: $(ls files)"
