# The farm's one large machine was rented, and has gone. A frame outgrows its 200M. Its retry gets the 390M of the machines that are
# left, which is enough, and does not wait for the one that has gone. Control: the farm never had a large machine.
vp cluster up --nodes 4 --cores 1 --memory "390M,390M,390M,$(either 2G 390M)" --transient 4 >/dev/null
echo 'import time; scene = b"x" * (260 << 20); time.sleep(4); print("rendered")' >render.py
vp cluster kill 4
is_gone() { vp nodes --json | jq -e 'all(.node != 4 or .state == "down")' >/dev/null; }
await is_gone
try shot 25 vp run -c 'need -m 200M --retry 1 --on memory python3 render.py'
expect 0 rendered
