# "A crashed node's processes are never heard from after that", and "attempts never overlap". A machine is cut off from the farm and the
# file server while its frame has written the start of a picture. The frame is tried again elsewhere, and the job gives 0. When the machine
# comes back, the finished picture stays whole. Control: the machine's NFS client dies, and its cache with it, as in a loss of power.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
networked_file_server 1 2 3 4 5
write_renderer
start shot on 1 env -C files vp run --place here -c 'need -t render --retry 2 -o 1.exr ./render'
await test -e server/begun
sleep 1
lost=$(frames_node)
unplug "$lost"
signal "$(either STOP KILL)" "view$lost"
finish shot 30
[ "$status" = 0 ] && is_picture_whole || fail "set-up: $seen"
heal
signal CONT "view$lost"
await all_up 5
within 30 lacks_gate "$lost" || fail "the machine stays fenced"
sleep 2
is_picture_whole || fail "the job gave 0, and after the machine came back its picture is '$(paste -sd' ' server/1.exr)'"
