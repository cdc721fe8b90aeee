# A hung frame has a timeout of 3 s. It is moved, and then stopped for longer than that. It ends only once it has been continued,
# with its helper, and its parent in Python sees 124. Control: it is neither moved nor stopped.
cluster 3
cat >shot <<'SHOT'
import subprocess
print(subprocess.run(["need", "--timeout", "3", "bash", "-c", "setsid tail -f /dev/null & echo $$ >pid; tail -f /dev/null"]).returncode)
SHOT
start shot vp run python3 shot
await test -s pid
if ! control; then
	read -r job node < <(vp ps --pid "$(cat pid)" --json | jq -r '.[0] | "\(.job) \(.node)"')
	vp migrate "$(cat pid)" $((node % 3 + 1))
	vp kill -s STOP --job "$job"
	sleep 4
	listed "any(.pid == $(cat pid) and .state == \"stopped\")" || fail "it timed out while it was stopped"
	vp kill -s CONT --job "$job"
fi
finish shot 15
expect 0 124
