# "Attempts never overlap". One machine's mount stalls, so a wrangler kills the shot, which ends at once, and resumes it elsewhere. When
# the mount wakes, the killed frame's bytes do not land on the finished picture. Control: the mount does not stall.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
caching='' file_server 1 2 3 4 5
write_renderer
job=$(on 1 env -C files vp run --detach --retry 1 --place here -c 'need -t render -o 1.exr ./render')
await test -e server/begun
slow=$(frames_node)
trigger signal STOP "view$slow"
try kill 10 on 1 sh -c "vp kill -s KILL --job $job; vp wait $job"
expect 137 ''
on 1 vp drain "$slow" >/dev/null
start resumed on 1 sh -c "vp wait \$(vp resume $job)"
within 5 is_picture_whole || true
signal CONT "view$slow"
finish resumed 30
expect 0 ''
sleep 2
is_picture_whole || fail "the job gave 0, and after the mount woke its picture is '$(paste -sd' ' server/1.exr)'"
