# A job's frames are all in the history when every daemon is stopped in good order. `vp usage` succeeds afterwards. Control: the job has ended.
cluster 3
vp run --detach -c "need true; need true; touch rendered; $(either 'sleep 1000' :)" >/dev/null
await test -e rendered
sleep 2
vp cluster stop 1-3
have_gone() { ! pgrep -x vpd >/dev/null; }
await have_gone
vp cluster up >/dev/null
sleep 5
try usage 30 bash -o pipefail -c 'vp usage --json | jq ".[0].attempts"'
expect 0 2
