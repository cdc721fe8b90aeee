# `vp run python3 shot >/dev/null`, and the client is killed. The handler for SIGHUP prints a line and saves a checkpoint.
# Control: the client gets SIGHUP.
cluster 2
cat >shot <<'END'
import signal, sys, time
def save(*_):
    print("saving", flush=True)
    open("checkpoint", "w").write("frame 90\n")
    sys.exit()
signal.signal(signal.SIGHUP, save)
open("begun", "w")
time.sleep(100)
END
start job sh -c 'exec vp run --grace 10 python3 shot >/dev/null'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal "$(either KILL HUP)" job
try waiter 20 vp wait "$job"
[ -s checkpoint ] || fail "there is no checkpoint; $seen"
