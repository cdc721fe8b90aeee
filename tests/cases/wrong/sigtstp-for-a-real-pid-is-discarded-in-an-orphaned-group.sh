# SIGTSTP for the real PID of a program whose group is orphaned does not stop it, nor run its handler for SIGCONT.
# Control: there is no signal.
cluster 1
start job vp run --detach --output log python3 -uc '
import os, signal, time
signal.signal(signal.SIGCONT, lambda *_: print("continued"))
print("ready")
while not os.path.exists("go"): time.sleep(0.05)
print("done")'
await grep -qs ready log
trigger kill -s TSTP "$(pgrep -x python3)"
sleep 0.5
touch go
within 10 grep -q 'done' log || fail "it stays stopped"
[ "$(paste -sd' ' log)" = "ready done" ] || fail "it said: $(paste -sd' ' log)"
