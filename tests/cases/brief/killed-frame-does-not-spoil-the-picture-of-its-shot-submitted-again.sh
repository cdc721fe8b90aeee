# One machine's mount stalls, so a wrangler kills the shot, and submits it again. It is refused until the killed frame's bytes have
# landed, also by a node that has started since, and other jobs are not. Control: the mount does not stall.
. lib/killed_shot.sh
farm_for_shot
let_renderer_finish_once_again_exists
shot=(-c 'need -t render -o 1.exr ./render')
begin_shot --place here "${shot[@]}"
trigger signal STOP "view$slow"
kill_shot
touch server/again
try other 20 on 2 vp run --place here true
expect 0 ''
on 3 vp cluster restart 3 >/dev/null
for node in 2 3; do
	try "again$node" 30 on "$node" env -C files vp run --place here "${shot[@]}"
	control || [[ $status = 1 && $seen = *"job $job, which had the same command"* ]] || fail "$seen"
done
signal CONT "view$slow"
within 30 on 2 env -C files vp run --place here "${shot[@]}" || fail "it is still refused after the mount has woken"
sleep 2
is_picture_whole || fail "the job gave 0, and its picture is '$(paste -sd' ' server/1.exr)'"
