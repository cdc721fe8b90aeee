# The machine of submission has come up without the file server's mount, and so has another. No job writes under the bare mount point, or
# takes it for empty: it fails and says why. Other jobs run, and so do these once the mount is there. Control: all machines have it.
plan='--cores 1 --tag 2=second' machines 3
file_server $(either 3 '1 2 3')
touch server/scene
ln -s files link
is_noticed() { ! on 1 vp run --place here -c 'test -e files/scene; :' 2>/dev/null; }
trigger within 5 is_noticed || true
works=('echo >files/a' 'touch files/b' 'bash -c "mkdir -p /mnt/link/c/d"' 'cd files && echo >e' 'ls files/scene || :' 'need -t second touch files/f')
for work in "${works[@]}"; do
	try job 20 on 1 vp run --place here -c "$work"
	control || [[ $status != 0 && $(cat job.err) = *'unlike machine 198.18.0.3, lacks the '* ]] || fail "$work: $seen"
	! control || [ "$status" = 0 ] || fail "$work: $seen"
done
try inside 20 on 1 env -C files vp run touch g
expect "$(either 126 0)" ''
[ -z "$(ls files)" ] || fail "under the mount point: $(ls -m files)"
try other 20 on 1 vp run --place here bash -c 'ls server/scene'
expect 0 server/scene
trigger file_server 1
is_mended() { on 1 vp run --place here touch files/h 2>/dev/null; }
await is_mended
[ -e server/h ] || fail "the file is not on the server"
