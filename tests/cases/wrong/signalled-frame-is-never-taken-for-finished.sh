# A renderer answers a signal by saving what it has and exiting with 0. A later attempt renders that frame again, whoever sent the
# signal, and to whichever of the need's processes. A frame that was only paused, or that ended a helper of its own, is finished.
# Control: no signal is sent.
install /dev/stdin render <<'END'
#!/usr/bin/python3 -S
import os, signal, sys, time
name = sys.argv[1]
def save(text): open(f"out.{name}", "w").write(text); sys.exit(0)
signal.signal(signal.SIGUSR1, lambda *_: save("half"))
open("runs", "a").write(name + "\n")
open(f"pid.{name}", "w").write(str(os.getpid()))
while not os.path.exists("go"): time.sleep(0.02)
save("whole")
END
cat >shot <<'END'
need -o out.direct ./render direct &
need --retry 1 -o out.retried ./render retried & echo $! >retrier
need -o out.wrapped bash -c './render wrapped; true' &
need -o out.moved bash -c './render moved; true' &
need -o out.by-its-machine ./render by-its-machine &
need -o out.killed-by-its-machine bash -c 'echo half >out.killed-by-its-machine; ./render killed-by-its-machine; true' &
need -o out.paused ./render paused &
need -o out.with-helper bash -c 'sleep 100 & ./render with-helper; kill $!; wait' &
wait
END
real_pid() { pgrep -f "python3 -S ./render $1"; }
vp cluster up --nodes 2 --cores 16 >/dev/null
job=$(vp run --detach --retry 1 shot)
for name in direct retried wrapped moved by-its-machine killed-by-its-machine paused with-helper; do await test -s pid.$name; done
if ! control; then
	vp migrate "$(cat pid.moved)" "$(vp ps --json --pid "$(cat pid.moved)" | jq '3 - .[0].node')"
	vp kill -s USR1 "$(cat pid.direct)" "$(cat retrier)" "$(cat pid.wrapped)" "$(cat pid.moved)"
	kill -s USR1 "$(real_pid by-its-machine)"
	kill -s KILL "$(real_pid killed-by-its-machine)"
	vp kill -s STOP "$(cat pid.paused)"
	vp kill -s CONT "$(cat pid.paused)"
	await eval '[ "$(cat out.* | grep -o half | wc -l)" = 6 ]'
fi
touch go
vp wait "$job"
: >runs
vp wait "$(vp resume "$job")" 2>/dev/null
again=$(sort runs | paste -sd' ')
[ "$again" = "$(either 'by-its-machine direct killed-by-its-machine moved retried wrapped' '')" ] || fail "rendered again: '$again'"
! grep half out.* || fail "half a picture was taken for a whole one"
