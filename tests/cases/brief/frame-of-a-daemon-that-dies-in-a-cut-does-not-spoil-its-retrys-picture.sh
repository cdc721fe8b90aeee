# As lost-frame-does-not-spoil-its-retrys-picture, but the machine loses only its file server, and its daemon is then killed and started
# again. The death is still reported within 10 s. Control: the machine keeps its file server.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
networked_file_server 1 2 3 4 5
write_renderer
start shot on 1 env -C files vp run --place here -c 'need -t render --retry 2 -o 1.exr ./render'
await test -e server/begun
lost=$(frames_node)
await has_gate "$lost"
trigger lose_server "$lost"
kill -KILL "$(daemon_of "$lost")"
within 10 is_picture_whole || fail "the frame was not tried again within 10 s"
finish shot 30
expect 0 ''
start again on "$lost" vp cluster up
heal
await all_up 5
within 30 lacks_gate "$lost" || fail "the machine stays fenced"
sleep 2
is_picture_whole || fail "the job gave 0, and after the machine came back its picture is '$(paste -sd' ' server/1.exr)'"
