# A stopped `--retry` job's script cannot move, so a drain's deadline gives it SIGTERM. While it tidies up, its user continues the job.
# It is then run again. Control: it is continued before the drain.
cluster 4
cat >shot.py <<'END'
import os, signal, socket, time
server = socket.create_server(("", 0))
signal.signal(signal.SIGTERM, lambda *_: open("tidying", "w").close())
print(os.environ["VP_ATTEMPT"], file=open("attempts", "a"), flush=True)
time.sleep(1000)
END
job=$(vp run --detach --retry 1 python3 shot.py)
await test -s attempts
vp kill -s STOP --job "$job"
sleep 1
! control || vp kill -s CONT --job "$job"
start drain vp drain --deadline 8 "$(vp ps --json --pid "$job" | jq '.[0].node')"
await test -e tidying
trigger vp kill -s CONT --job "$job"
within 20 grep -q 2 attempts || fail "the job was continued, and was not run again: $(vp jobs --json "$job" | jq -c '.[0] | [.state, .notices]')"
