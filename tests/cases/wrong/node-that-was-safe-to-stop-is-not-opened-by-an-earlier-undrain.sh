# On the page of `vp web`, an operator opens a node and later drains it. Once it is said to be safe to stop it takes no
# work, though the link from the workstation to one node was down meanwhile. The control keeps that link.
machines 4
workstation
on 1 vp drain 4
start web on 9 env VP_NODE=2 vp web
await said web token
cat >press.py <<'END'
import json, sys, time, urllib.request
site, token = open("web.out").read().strip().split("/?")
while (answer := json.load(urllib.request.urlopen(f"{site}/{sys.argv[1]}?node=4&{token}", b"")))["waiting_for"]:
    time.sleep(0.2)
assert not answer["stuck"]
END
is() { on 1 vp nodes --json | jq -e ".[3].state == \"$1\"" >/dev/null; }
trigger drop ip saddr 198.18.0.9 ip daddr 198.18.0.2
on 9 timeout 20 python3 press.py undrain
on 9 timeout 20 python3 press.py drain
await is draining
heal
if within 15 is up; then
	try job 10 on 1 vp run -c 'migrate 4; whereami'
	fail "node 4 was safe to stop, and is now up: a job that asked for it ran on node $output"
fi
