# One machine's mount stalls, so a wrangler kills the shot, waits for its end, and submits it again, changed, from another directory.
# Neither names the picture with -o. If that gives 0, its picture stays whole. Control: the mount does not stall.
. lib/killed_shot.sh
farm_for_shot
let_renderer_finish_once_again_exists
begin_shot --place here need -t render ./render
trigger signal STOP "view$slow"
kill_shot
touch server/again
start again on 2 vp run --place here -c 'cd files && need -t render ./render'
wake_mount_and_judge_picture
