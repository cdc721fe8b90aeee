# One machine's mount stalls, so a wrangler kills the shot, waits for its end, and submits it again with one more option.
# If that gives 0, its picture stays whole. Control: the mount does not stall.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
caching='' file_server 1 2 3 4 5
write_renderer
sed -i 's/os.environ.* else/not os.path.exists("again") else/' server/render
job=$(on 1 env -C files vp run --detach --place here need -t render -o 1.exr ./render)
await test -e server/begun
slow=$(frames_node)
trigger signal STOP "view$slow"
try kill 10 on 1 sh -c "vp kill -s KILL --job $job; vp wait $job"
expect 137 ''
on 1 vp drain "$slow" >/dev/null
touch server/again
start again on 2 env -C files vp run --place here need -t render --retry 2 -o 1.exr ./render
within 10 ended again || true
signal CONT "view$slow"
finish again 30
sleep 2
expect_or_failure '' "job $job"
[ "$status" != 0 ] || is_picture_whole || fail "the job gave 0, and its picture is '$(paste -sd' ' server/1.exr)'"
