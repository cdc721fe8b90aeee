# Another user takes the name under which a job's removed files are kept. A file that the job removes from its TMPDIR still keeps a name
# on the server, in a folder of its own user's, so that other machines can go on reading it. Control: he takes no name.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
start job on 1 vp run sh -c 'cd "$TMPDIR"; echo tiles >list; exec 3<list; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done
	rm list; echo removed; sleep 60'
await said job ready
trigger on 2 attacker sh -c 'for folder in scratch/vp-*; do ln -s /mnt "$folder-removed"; done'
touch go
await said job removed
# The mount's own hidden name lasts only while this machine has the file open.
grep -rqx --exclude='.*' tiles scratch || fail "the removed file has no name on the server"
