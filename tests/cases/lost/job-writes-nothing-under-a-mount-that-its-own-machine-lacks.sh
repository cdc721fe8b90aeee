# The machine of submission has come up without the file server's mount, and so has another. No job writes under the bare mount point, or
# takes it for empty: it runs on the machine that has the mount, and on the others once they have it. Control: all machines have it.
plan='--cores 1 --tag 2=second' machines 3
file_server $(either 3 '1 2 3')
touch server/scene
ln -s files link
mark 3 /mnt/files
await works "$(either 3 1,2,3)"
start tagged on 1 vp run need -t second touch files/f
for work in 'echo >files/a' 'touch files/b' 'bash -c "mkdir -p /mnt/link/c/d"' 'cd files && echo >e' 'test -e files/scene'; do
	try job 20 on 1 vp run --place here -c "$work"
	expect 0 ''
done
try inside 20 on 1 env -C files vp run touch g
[[ $status != none && ($status != 0 || -e server/g) ]] || fail "$seen"
[ -z "$(ls files)" ] || fail "under the mount point: $(ls -m files)"
trigger file_server 1 2
finish tagged 20
expect 0 ''
is_mended() { [ "$(on 1 vp run --place here -c 'touch files/h; hostname')" = render1 ]; }
await is_mended
ls -d server/{a,b,c/d,e,f,h} >/dev/null || fail "the server has only $(ls -m server)"
