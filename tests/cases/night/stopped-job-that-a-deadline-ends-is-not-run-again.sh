# A `--retry` job that was stopped is not run again until it is continued, also if a drain's deadline ends its script, which cannot move.
# In the control the script's node crashes instead.
cluster 4
cat >shot.py <<'END'
import os, socket, time
server = socket.create_server(("", 0))
print(os.environ["VP_ATTEMPT"], file=open("attempts", "a"), flush=True)
time.sleep(1000)
END
job=$(vp run --detach --retry 1 python3 shot.py)
await test -s attempts
vp kill -s STOP --job "$job"
sleep 1

node=$(vp ps --json --pid "$job" | jq '.[0].node')
if control; then vp cluster kill "$node"; else vp drain --deadline 2 "$node"; fi

if within 10 grep -q 2 attempts; then
	fail "nobody continued it, but $(vp jobs --json "$job" | jq -r '.[0].notices | split("; ") | last')"
fi
vp kill -s CONT --job "$job"
within 20 grep -q 2 attempts || fail "the job was continued, and was not run again"
