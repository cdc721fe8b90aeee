# The setting `history` names a mount of its own, and after a restart the coordinators mount it a little later than their daemons start.
# The attempts that ended meanwhile are in the history once it is mounted, as they are if `scratch` is late. Control: it is on time.
mkdir books
machines 4
for n in 1 2 3 4; do on $n vp cluster down --keep; done
sed -i '1i history = "/mnt/books"' /run/farm/*/private/node-*.toml
start_farm() {
	for n in 1 2 3 4; do start "up$n" on $n vp cluster up; done
	for n in 1 2 3 4; do finish "up$n" 30; done
	await all_up 4
	await are_seated
}
start_farm
mark 1
await works 1,2,3,4
on 1 vp run -c 'need true'
await compgen -G 'books/*/*.end'
for n in 1 2 3 4; do on $n vp cluster down --keep; done
# The bare mount point, on its own disk. The last machine has the mount, and takes the work.
for n in 1 2 3; do trigger on $n mount -t tmpfs -o mode=755 bare /mnt/books; done
start_farm
job=$(on 1 vp run --detach -c 'need true; need true')
on 1 vp wait "$job"
sleep 3
for n in 1 2 3; do trigger on $n umount --lazy /mnt/books; done
has_both() { [ "$(cat "books/$job"/*.jsonl | wc -l)" = 2 ]; }
within 10 has_both 2>/dev/null || fail "the history has lost the job's two attempts"
