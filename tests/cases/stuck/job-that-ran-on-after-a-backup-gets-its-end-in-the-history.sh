# etcd is backed up while a job runs, a coordinator is drained, and the farm is stopped with the job still running. The backup is restored.
# The history gets that job's end, and keeps its frame. Control: nothing is drained.
cluster 4
old=$(vp run -d -c 'need true; touch begun; until [ -e go ]; do sleep 0.2; done; need true; sleep 600')
await test -e begun
sleep 1
store snapshot save /mnt/backup.db
for n in 1 2 3 4 1 2 3 4; do
	trigger vp drain $n
	trigger vp undrain $n
done
touch go
await eval '[ "$(cat "$VP_CLUSTER/history/$old"/*.jsonl | grep -c "\"status\"")" = 2 ]'
for n in 1 2 3 4; do vp cluster kill $n; done
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
vp cluster up
within 30 compgen -G "$VP_CLUSTER/history/$old/*.end" || fail "the job has no end: $(vp frames "$old" 2>&1 | tail -n 1)"
[ "$(vp frames --json "$old" | jq length)" = 2 ] || fail "$(vp frames "$old" 2>&1)"
