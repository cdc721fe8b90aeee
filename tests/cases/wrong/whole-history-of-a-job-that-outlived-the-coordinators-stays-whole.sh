# The coordinators' daemons are killed and restarted after a job's last frame, which ran elsewhere. The job ends well, with exact counts
# and a whole history. `vp usage` succeeds, also once the job is no longer listed. Control: nothing fails.
vp cluster up --nodes 4 --cores 2 --tag 1=n1 --tag 2=n2 --tag 3=n3 --tag 4=n4 >/dev/null
coordinators=$(vp nodes --json | jq -r 'map(select(.role == "coordinator").node) | join(",")')
VP_NODE=$(vp nodes --json | jq 'map(select(.role == "worker").node) | first')
export VP_NODE
job=$(vp run --detach --place here -c "need -t n$VP_NODE true; touch rendered; until [ -e go ]; do sleep 0.1; done")
await test -e rendered
sleep 2
trigger vp cluster restart "$coordinators" >/dev/null
sleep 3
touch go
vp wait "$job"
sleep 5
vp usage >/dev/null
# Large records push the job out of the list, as a day would.
for n in {1..10}; do large[n]="LARGE$n=$(openssl rand 90000 | base64 -w0)"; done
for n in {1..30}; do vp wait "$(env "${large[@]}" vp run --detach --output /dev/null --retry 0 true)"; done
! vp jobs "$job" &>/dev/null || fail "set-up: the job is still listed"
try usage 20 bash -o pipefail -c 'vp usage --json | jq ".[0].attempts"'
expect 0 1
