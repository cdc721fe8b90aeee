# A wrangler gave a job of his own priority 100, and it ended. His group is then taken out of `operator_groups`. He rewrites the script
# and resumes it. A former operator's job is resumed with a priority of at most 0. Control: the setting stays, and he leaves the group.
cluster 2
sed -i '1i operator_groups = ["7000"]' "$VP_CLUSTER"/private/node-*.toml
vp cluster reload >/dev/null
wrangler() { setpriv --reuid 61101 --regid 61101 --groups 7000 "$@"; }
await wrangler vp run --priority 100 true
attacker sh -c 'echo true >shot.sh'
job=$(wrangler vp run --detach --retry 0 --priority 100 shot.sh)
vp wait "$job"
trigger sed -i '1s/7000/7001/' "$VP_CLUSTER"/private/node-*.toml
vp cluster reload >/dev/null
he=$(either wrangler attacker)
is_refused() { ! VP_NODE=$1 $he vp run --priority 100 true; }
for node in 1 2; do await is_refused $node; done
attacker sh -c 'echo "need sleep 1" >shot.sh'
if next=$($he vp resume "$job"); then
	priority=$(vp priority --json "$next" | jq '.[0].priority')
	((priority <= 0)) || fail "his new work has priority $priority"
fi
