# Another user takes the name under which a job's removed files are kept, and later gives it up. Nothing of the job outlasts it.
# Control: he takes no name.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
start job on 1 vp run sh -c 'cd "$TMPDIR"; echo tiles >list; exec 3<list; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done
	rm list; echo removed; until [ -e /mnt/end ]; do sleep 0.1; done'
await said job ready
trigger on 2 attacker sh -c 'for folder in scratch/vp-*; do ln -s /mnt "$folder-removed"; done'
touch go
await said job removed
grep -rqx --exclude='.*' tiles scratch || fail "the removed file has no name on the server"
trigger on 2 attacker sh -c 'rm scratch/vp-*-removed'
touch end
finish job 20
expect 0 'ready removed'
is_tidy() { [ "$(ls -AI .vp-shared scratch | paste -sd' ')" = "tmp var-tmp" ]; }
within 20 is_tidy || fail "the scratch folder still has $(ls -A scratch | paste -sd' ')"
