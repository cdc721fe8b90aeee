# A farm has two machines: the file server, which also renders, and one that mounts it. A shot is submitted on the second, resumed, and then
# loses that machine. Its folder is on the server's own disk, so its next attempt renders there. Control: the shot has never been resumed.
machines 2
file_server 2
on 1 mount --bind server files
mkdir -m777 server/shot
sleep 2
cat >server/shot/script <<'END'
[ -e /mnt/mended ] || exit 1
: >/mnt/begun
until [ -e /mnt/go ]; do sleep 0.1; done
echo rendered >picture
END
! control || touch mended
job=$(on 2 env -C files/shot VP_NODE=2 vp run --detach --retry 1 --output /mnt/log -c 'migrate $VPID 2 2>/dev/null; . ./script')
if ! control; then
	on 1 vp wait "$job" || true
	touch mended
	job=$(on 2 env VP_NODE=2 vp resume "$job")
fi
await test -e begun
on 2 vp cluster kill 2
touch go
try wait 20 on 1 vp wait "$job"
expect 0 ''
[ -s server/shot/picture ] || fail "no picture"
