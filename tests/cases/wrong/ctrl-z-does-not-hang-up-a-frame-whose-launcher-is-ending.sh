# A launcher leaves `timeout 60 render &` behind, and ends just as the artist presses Ctrl-Z. After `fg` the frame finishes.
# A short pause of the launcher's node widens that moment. The control has the pause, and no Ctrl-Z.
set +m # Bash leaves any loop in which it hears that a child has stopped.
cluster 3
cat >render <<'END'
echo "frame $$"
until [ -e finish ]; do sleep 0.1; done
touch picture
END
cat >launcher <<'END'
import os, time
print("launcher", flush=True)
while not os.path.exists("leave"): time.sleep(0.01)
os._exit(0)
END
is_stopped() { grep -q '^State:.T' "/proc/${pid_of[job]}/status"; }
start job env VP_NODE=1 vp run --place here -c '
	(migrate 2; timeout 60 /bin/sh render & migrate 3; exec python3 launcher) &
	wait
	touch left
	until [ -e finish ]; do sleep 0.1; done'
await said job frame
await said job launcher
vp cluster pause 3 >/dev/null
touch leave
sleep 0.3
trigger signal TSTP job
sleep 0.5
vp cluster resume 3 >/dev/null
trigger await is_stopped
sleep 1
signal CONT job
await test -e left
touch finish
finish job 20
[[ $status = 0 && -e picture ]] || fail "no picture: $seen"
