# A frame outgrows the small node while the large one is drained for an upgrade. "Nodes that are down or draining count as known", and a
# retry after `memory` gets twice as much, so it waits for the large node. Control: that is open again before the frame grows.
vp cluster up --nodes 4 --cores 1 --memory 200M,200M,200M,2G >/dev/null
cat >render.py <<'END'
import os, time
print("began", flush=True)
while not os.path.exists("grow"): time.sleep(0.1)
scene = b"x" * (280 << 20)
time.sleep(6)
END
vp drain 4
start shot vp run -c 'need -m 200M --retry 1 --on memory python3 render.py'
await said shot began
if control; then vp undrain 4; sleep 1; fi
touch grow
within 15 ended shot || true
vp undrain 4
finish shot 30
[ "$status" = 0 ] || fail "status $status; attempts: $(vp frames --json "$(vp jobs --json | jq '.[0].job')" | jq -c 'map([.memory / 1048576, .reason])')"
