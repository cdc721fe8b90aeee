# A machine's firewall is reloaded while it is cut off, so its lost frame's bytes land when it comes back. The retry has made a new file, since
# the half picture was set aside, and so its picture stays whole. Control: the gate stays.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
networked_file_server 1 2 3 4 5
write_renderer
echo "yesterday's picture, which is longer than half of today's" >server/1.exr
job=$(on 1 env -C files vp run --detach --place here -c 'need -t render --retry 2 -o 1.exr ./render')
await test -e server/begun
lost=$(frames_node)
await has_gate "$lost"
unplug "$lost"
try shot 30 on 1 vp wait "$job"
[ "$status" = 0 ] && is_picture_whole || fail "set-up: $seen"
trigger on "$lost" nft flush ruleset
heal
await all_up 5
control || await eval 'try shot 10 on 1 vp wait "$job"; grep -q "could not be fenced" shot.err'
on "$lost" sync -f files || true
is_picture_whole || fail "the picture has become '$(paste -sd' ' server/1.exr)'"
