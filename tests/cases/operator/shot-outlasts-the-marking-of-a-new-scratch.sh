# The disk of `scratch` is replaced by an empty one, which the operator mounts everywhere and marks. A node that lacks a declared folder takes no new work,
# but "what runs there goes on". So a shot that uses neither /tmp nor TMPDIR ends with 0. Control: the same folder is mounted again.
install -dm1777 old-scratch new-scratch scratch
mount --bind old-scratch scratch
plan='--cores 1' machines 4
for n in 1 2 3 4; do # Mounts reach the daemons' own namespaces, as under systemd.
	on $n mount --make-rshared /
	on $n vp cluster restart $n >/dev/null
done
await works 1,2,3,4
: >runs
job=$(on 1 vp run --detach --output log need --each 1-4 --retry 2 sh -c 'echo {} >>runs; until [ -e go ]; do sleep 0.1; done')
await eval '(($(wc -l <runs) == 4))'

for n in 1 2 3 4; do on $n sh -ec "umount -l scratch; mount --bind $(either new old)-scratch scratch"; done
await mark 1 /mnt/scratch
within 10 eval "on 1 vp jobs --json $job | jq -e '.[0].state == \"finished\"' >/dev/null" || true
touch go
try shot 40 on 1 vp wait "$job"
[ "$status: $(sort runs | xargs)" = '0: 1 2 3 4' ] || fail "$seen; these frames were begun: $(sort runs | xargs)"
