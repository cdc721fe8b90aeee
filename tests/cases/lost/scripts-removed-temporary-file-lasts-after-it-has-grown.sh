# A script opens a file in its TMPDIR, which is removed on another machine, and only then filled with 2 MB. It lasts while the script has
# it open. The imitation of NFS spares any open file, so the case looks for its hidden name on the server. Control: it is filled with 1 MB.
plan='--cores 2 --tag 2=far' machines 2
for n in 1 2; do
	start "view$n" on "$n" nfs-like -o actimeo=1 scratch
	await said "view$n" mounted
done
size=$(either 2000000 1000000)
cat >shot <<END
need -t far /bin/sleep 60 &
exec 3>"\$TMPDIR/tiles" 4<"\$TMPDIR/tiles"
need -t far rm "\$TMPDIR/tiles"
need -t far head -c $size /dev/zero >&3
echo filled
wait
END
start shot on 1 vp run --place here vsh shot
await said shot filled
sleep 9
! ended shot || fail "set-up: the script has ended"
[ -n "$(find scratch -type f -size "${size}c")" ] || fail "the file has no name on the server, though the script has it open"
