# As lost-frame-does-not-spoil-its-retrys-picture, on a machine that has two nodes with a frame each. Each has a gate of its own, and
# neither lets the other's bytes out. Control: the machine is not cut off, and the frames are requeued.
. lib/served_by_network.sh
plan='--cores 1 --tag 7-10=render' machines 5 2
networked_file_server 1 2 3 4 5
write_renderer
mkdir -m 777 server/{a,b}
on 1 vp drain 9 >/dev/null
on 1 vp drain 10 >/dev/null
start shot on 1 env -C files vp run --place here -c 'for f in a b; do need -t render --retry 2 env -C $f ../render & done; wait'
await test -e server/a/begun -a -e server/b/begun
await eval '[ "$(on 4 nft list tables | grep -c vproc)" = 2 ]'
on 1 vp undrain 9 >/dev/null
on 1 vp undrain 10 >/dev/null
trigger unplug 4
! control || for attempt in $(on 1 vp ps --json | jq '.[] | select(.node >= 7).pid'); do on 1 vp requeue "$attempt"; done
finish shot 30
expect 0 ''
heal
await all_up 10
within 30 lacks_gate 4 || fail "the machine stays fenced"
sleep 2
is_picture_whole a && is_picture_whole b || fail "the job gave 0, and its pictures are '$(cat server/?/1.exr | paste -sd' ')'"
