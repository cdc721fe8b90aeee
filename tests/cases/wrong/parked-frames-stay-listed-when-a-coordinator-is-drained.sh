# A parked frame stays in `vp frames` and `vp usage` when a coordinator, which runs none of the work, is drained and undrained.
plan='--cores 1 --tag 4=render' machines 4
has_frame() { on 4 vp frames --json "$job" | jq -e "map(select(.started).state) == [\"$1\"]" >/dev/null; }
job=$(on 4 vp run --detach --place here -c 'need -t render --retry 1 --evict park sleep 1000')
await has_frame running
on 4 vp run --detach --place here --priority 5 -c 'need -t render sleep 1000' >/dev/null
await has_frame queued

trigger on 4 vp drain 1
trigger on 4 vp undrain 1
await are_seated
within 15 has_frame queued || true

try frames 20 on 4 vp frames --json "$job"
[[ $status = 0 && $(jq length frames.out) = 1 ]] || fail "$seen"
try usage 20 on 4 vp usage --json
[[ $status = 0 && $(jq '.[0].attempts' usage.out) = 2 ]] || fail "$seen"
