# Another user takes the name under which a job's removed files are kept. The job removes a draft from its TMPDIR, copies the rest out,
# and empties it. The copy has no draft, and the job succeeds. Control: he takes no name.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
start job on 1 vp run sh -ec 'cd "$TMPDIR"; echo 1 >draft; echo 2 >picture; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done
	rm draft; cp -r . /mnt/delivery; find /mnt/delivery -type f | wc -l; find . -mindepth 1 -delete'
await said job ready
trigger on 2 attacker sh -c 'for folder in scratch/vp-*; do mkdir "$folder-removed"; done'
touch go
finish job 20
expect 0 "ready 1"
