# The operator stops the render nodes under a detached `--retry` job, and later starts them again. An artist's no-work node stays on.
# It "is given no process": the next attempt runs on a render node.
vp cluster up --nodes 4 --no-work 4 >/dev/null
job=$(VP_NODE=1 vp run --detach --retry 1 --output log -c 'echo "attempt $VP_ATTEMPT on $(whereami)"; [ $VP_ATTEMPT = 2 ] || sleep 1000')
await grep -qs "attempt 1" log
is_down() { VP_NODE=4 vp nodes --json | jq -e ".[$1 - 1].state == \"down\"" >/dev/null; }
if control; then
	vp cluster restart 1-3
else
	for n in 1 2 3; do vp cluster stop $n; await is_down $n; done
	within 3 grep -q "attempt 2" log || vp cluster restart 1-3
fi
try waiter 20 vp wait "$job"
grep -q "attempt 2 on [123]" log || fail "$(paste -sd, log); $seen"
