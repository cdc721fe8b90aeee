# One machine's mount stalls, so a wrangler kills the shot, and waits for its end. Another user renders the same picture.
# If that gives 0, its picture stays whole. Control: the mount does not stall.
. lib/killed_shot.sh
farm_for_shot
chmod 777 server
install -m 666 /dev/null server/1.exr
let_renderer_finish_once_again_exists
begin_shot --place here need -t render -o 1.exr ./render
trigger signal STOP "view$slow"
kill_shot
touch server/again
chmod 666 server/begun
start again on 2 setpriv --reuid 65534 --regid 65534 --clear-groups env -C files vp run --place here need -t render --retry 2 -o 1.exr ./render
wake_mount_and_judge_picture
