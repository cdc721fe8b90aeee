# A script asks for 1G a frame. A wrangler lowers that to 100M by mistake, and lifts the limit while a frame runs. That frame outgrows
# its 100M, and its retry has the script's 1G. Control: there never was a limit.
vp cluster up --nodes 2 --cores 2 --memory 8G >/dev/null
cat >render.py <<'END'
import os, time
open("began", "w").close()
while not os.path.exists("grow"): time.sleep(0.1)
scene = b"x" * (300 << 20)
time.sleep(5)
END
job=$(vp run -d -c 'until [ -e go ]; do sleep 0.1; done; need -m 1G --retry 1 --on memory python3 render.py')
trigger vp limit "$job" --memory 100M
touch go
await test -e began
trigger vp limit "$job" --memory none
touch grow
try shot 30 vp wait "$job"
[ "$status" = 0 ] || fail "status $status, and its attempts held $(vp frames --json "$job" | jq -c 'map(.memory / 1048576)') MiB"
