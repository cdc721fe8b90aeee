# "Attempts never overlap". One machine's mount stalls, so a wrangler kills the shot, which ends at once, and resumes it elsewhere. When
# the mount wakes, the killed frame's bytes do not land on the finished picture. Control: the mount does not stall.
. lib/killed_shot.sh
farm_for_shot
begin_shot --retry 1 --place here -c 'need -t render -o 1.exr ./render'
trigger signal STOP "view$slow"
kill_shot
start resumed on 1 sh -c "vp wait \$(vp resume $job)"
within 5 is_picture_whole || true
signal CONT "view$slow"
finish resumed 30
expect 0 ''
sleep 2
is_picture_whole || fail "the job gave 0, and after the mount woke its picture is '$(paste -sd' ' server/1.exr)'"
