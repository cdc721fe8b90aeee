# On the page of `vp web`, in a real browser, an operator presses Drain, changes her mind while it is still waiting, and
# presses Undrain. The node is then open, and stays so.
# In the control she waits for "Safe to stop" before she presses Undrain.
cluster 4
start web env VP_NODE=1 vp web
await said web token
# The drain waits for the grace of a job that was interrupted through its node.
start job env VP_NODE=4 vp run --grace 600 -c 'trap "echo interrupted" INT; echo began; while :; do sleep 600; done'
await said job began
trigger signal INT job
trigger await said job interrupted
cat >browser.py <<'END'
import json, os, subprocess, sys, time
browser = subprocess.Popen(
    ["sh", "-c", 'exec chromium --headless --no-sandbox --disable-gpu --disable-background-networking --remote-debugging-pipe '
     '--user-data-dir=/tmp/browser "$0" 3<&0 4>&1 >/dev/null 2>&1', open("web.out").read().strip()],
    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def call(method, params={}, **session):
    os.write(browser.stdin.fileno(), json.dumps({"id": 1, "method": method, "params": params, **session}).encode() + b"\0")
    while "id" not in (answer := json.loads(b"".join(iter(lambda: browser.stdout.read(1) or sys.exit(1), b"\0")))):
        pass
    return answer.get("result", {})
def until(get):
    while not (value := get()):
        time.sleep(0.02)
    return value
page = until(lambda: [target for target in call("Target.getTargets")["targetInfos"] if target["type"] == "page"])[0]
session = call("Target.attachToTarget", {"targetId": page["targetId"], "flatten": True})
def see(script):
    until(lambda: call("Runtime.evaluate", {"expression": script}, **session).get("result", {}).get("value"))
def press(label):
    see(f"[...document.querySelectorAll('#node button')].find(b => b.textContent === '{label}').click(), true")
see("document.querySelectorAll('#map button')[3].click(), true")
press("Drain")
see(f"document.getElementById('node').textContent.includes('Undrain{sys.argv[1]}')")
press("Undrain")
print("pressed", flush=True)
time.sleep(60)
END
start browser python3 browser.py "$(either 'Waiting for' 'Safe to stop')"
await said browser pressed
sleep 1.5
is_closed() { VP_NODE=1 vp nodes --json | jq -e '.[3].state == "draining"' >/dev/null; }
! within 8 is_closed || fail "seconds after Undrain was pressed, node 4 is closed"
