# `vp drain --wait MACHINE` waits for a frame that is tied to that machine. Meanwhile the machine's other daemon crashes, and is started again.
# Status 0 means that the machine is safe to stop, so it does not come while the frame still runs there.
machines 3 2
start shot on 1 vp run --place here -c 'migrate 6 && echo x >/dev/shm/tie && echo started && until [ -e go ]; do sleep 0.2; done; echo done'
await said shot started
start drain on 1 vp drain --wait 198.18.0.3
await grep -q "node 6 is waiting for process" drain.err
trigger on 3 vp cluster restart 5
if within 10 ended drain; then
	finish drain 0
	left=$(on 1 vp ps --json | jq -c 'map(select(.node >= 5).node)')
	[[ $status != 0 || $left = "[]" ]] || fail "drain gave 0, and the machine has processes on nodes $left"
fi
