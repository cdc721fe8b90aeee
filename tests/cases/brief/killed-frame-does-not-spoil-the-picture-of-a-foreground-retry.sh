# "Attempts never overlap". A frame is killed while its machine's mount stalls, and then its script's machine fails. When the mount
# wakes, the killed frame's bytes do not land on the picture of the next attempt, which `vp run` begins. Control: the mount does not stall.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 6
caching='' file_server 1 2 3 4 5 6
write_renderer
start shot on 1 env -C files vp run --retry 1 --place here -c '
	[ $VP_ATTEMPT != 1 ] || migrate 6
	need -t render -o 1.exr ./render &
	wait $! || sleep 1000'
await test -e server/begun
slow=$(frames_node)
trigger signal STOP "view$slow"
on 1 vp kill -s KILL "$(on 1 vp ps --json | jq ".[] | select(.node == $slow) | .pid")"
on 1 vp drain "$slow" >/dev/null
on 6 vp cluster kill 6
within 12 is_picture_whole || true
signal CONT "view$slow"
finish shot 30
expect 0 ''
sleep 2
is_picture_whole || fail "the job gave 0, and after the mount woke its picture is '$(paste -sd' ' server/1.exr)'"
