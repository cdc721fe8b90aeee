# etcd is backed up while a job runs, and a coordinator is drained before that job ends. Later the backup is restored, as operations.md
# says. The history goes on being written, and its commands do not say otherwise of new jobs. Control: nothing is drained.
cluster 4
old=$(vp run -d -c 'need true; touch begun; until [ -e go ]; do sleep 0.2; done; need true')
await test -e begun
sleep 1
store snapshot save /mnt/backup.db
for n in 1 2 3 4 1 2 3 4; do
	trigger vp drain $n
	trigger vp undrain $n
done
touch go
vp wait "$old"
await compgen -G "$VP_CLUSTER/history/$old/*.end"
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
vp cluster up
try old 20 vp wait "$old"
new=$(vp run -d -c 'need true')
vp wait "$new"
sleep 5
is_quiet() { vp frames "$new" >frames.out 2>frames.err && [ ! -s frames.err ]; }
within 4 is_quiet || fail "$(cat frames.err)"
