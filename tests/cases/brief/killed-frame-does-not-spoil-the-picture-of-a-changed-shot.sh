# One machine's mount stalls, so a wrangler kills the shot, waits for its end, and submits it again with one more option.
# If that gives 0, its picture stays whole. Control: the mount does not stall.
. lib/killed_shot.sh
farm_for_shot
let_renderer_finish_once_again_exists
begin_shot --place here need -t render -o 1.exr ./render
trigger signal STOP "view$slow"
kill_shot
touch server/again
start again on 2 env -C files vp run --place here need -t render --retry 2 -o 1.exr ./render
wake_mount_and_judge_picture
