# A node falls silent every 2 s, so that no view settles. The first has a `--retry` job, and began it too. Before the failures end,
# that job has been run again, `vp jobs` has listed both attempts, and the lost attempt's TMPDIR is gone. Control: only the first node fails.
# Time limit: 120 s
mkdir -m 1777 scratch
vp cluster up --nodes 24 --scratch /mnt/scratch >/dev/null
mapfile -t workers < <(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
export VP_NODE=${workers[1]}
for node in "${workers[@]:2}"; do vp drain "$node" >/dev/null; done
job=$(VP_NODE=${workers[0]} vp run --detach --retry 1 --place here -c '[ $VP_ATTEMPT = 2 ] || { echo $TMPDIR >folder; sleep 1000; }')
await test -s folder
await test -d "$(<folder)"
keep_failing() { for node; do sleep 2 && vp cluster kill "$node"; done; }
vp cluster kill "${workers[0]}"
start failures "$(either keep_failing sleep)" "${workers[@]:2}"

try job 30 vp wait "$job"
expect 0 ''
try list 5 sh -c 'vp jobs --json | jq -c "map(.status) | sort"'
expect 0 '[0,137]'
within 5 test ! -e "$(<folder)" || fail "the lost attempt's TMPDIR is still there"
! ended failures || fail "all that waited until the failures had ended"
