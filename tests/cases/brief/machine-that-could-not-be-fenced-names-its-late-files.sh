# A machine's firewall is reloaded while it is cut off, which removes its gate. When it comes back, the job whose frame it lost no longer
# counts as a success, and is told which file may be spoiled. Control: the gate stays, and so does the success.
. lib/served_by_network.sh
plan='--cores 1 --tag 4-5=render' machines 5
networked_file_server 1 2 3 4 5
write_renderer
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
is_told() { try shot 10 on 1 vp wait "$job"; [ "$status" = 1 ] && grep -q 'could not be fenced.*files/1.exr' shot.err; }
if control; then ! within 3 is_told || fail "$seen"; else within 20 is_told || fail "$seen"; fi
