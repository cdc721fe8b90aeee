# A wrangler gave a job of his own priority 100, and it ended. He has left the operators' group. He rewrites its script and resumes it.
# That work must not have an operator's priority, with which it could evict others' frames. Control: he starts the script with a new `vp run`.
cluster 2
sed -i '1i operator_groups = ["7000"]' "$VP_CLUSTER"/private/node-*.toml
vp cluster reload >/dev/null
sleep 1
install -d -o 61101 home
cd home
attacker sh -c 'echo true >shot.sh'
job=$(setpriv --reuid 61101 --regid 61101 --groups 7000 vp run --detach --retry 0 --priority 100 shot.sh)
vp wait "$job"
! attacker vp run --priority 100 true 2>/dev/null || fail "set-up: he may set it anyway"
attacker sh -c 'echo "need sleep 1" >shot.sh'
if next=$(attacker vp $(either "resume $job" "run --detach shot.sh")); then
	priority=$(vp priority --json "$next" | jq '.[0].priority')
	((priority <= 0)) || fail "his new work has priority $priority"
fi
