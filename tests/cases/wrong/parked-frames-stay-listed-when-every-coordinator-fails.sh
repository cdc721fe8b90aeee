# A parked frame stays in `vp frames` when the coordinators, which run none of the work, are killed together and restarted. Control: they are not.
vp cluster up --nodes 4 --cores 1 --tag 1=n1 --tag 2=n2 --tag 3=n3 --tag 4=n4 >/dev/null
coordinators=$(vp nodes --json | jq -r 'map(select(.role == "coordinator").node) | join(",")')
VP_NODE=$(vp nodes --json | jq 'map(select(.role == "worker").node) | first')
export VP_NODE
has_frame() { vp frames --json "$job" | jq -e "map(select(.started).state) == [\"$1\"]" >/dev/null; }
job=$(vp run --detach --place here -c "need -t n$VP_NODE --retry 1 --evict park sleep 1000")
await has_frame running
vp run --detach --place here --priority 5 -c "need -t n$VP_NODE sleep 1000" >/dev/null
await has_frame queued
trigger vp cluster restart "$coordinators" >/dev/null
try frames 40 vp frames --json "$job"
[[ $status = 0 && $(jq length frames.out) = 1 ]] || fail "$seen"
