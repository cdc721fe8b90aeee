# A script has a file of 2 MB open in its TMPDIR, and moves to another machine, where that is removed. It lasts while the script has it open.
# The imitation of NFS spares any open file, so the case looks for its hidden name on the server. Control: it has 1 MB.
install -dm1777 export
mkdir scratch
ip link add name switch up type bridge
vp cluster plan /run/farm 198.18.0.{1,2} --scratch /mnt/scratch --exact fuse --cores 2 --tag 2=far >/dev/null
for n in 1 2; do
	machine "$n"
	start "view$n" on "$n" nfs-like -o server=/mnt/export,noac,lookupcache=none,rw scratch
	await said "view$n" mounted
done
for n in 1 2; do start "up$n" on "$n" vp cluster up; done
for n in 1 2; do finish "up$n" 40; done
await works 1,2 # Each daemon starts again, once `scratch` has been marked.
size=$(either 2000000 1000000)
cat >shot <<END
need -t far /bin/sleep 60 &
exec 3>"\$TMPDIR/tiles" 4<"\$TMPDIR/tiles"
need -t far head -c $size /dev/zero >&3
migrate 2
need -t far rm "\$TMPDIR/tiles"
echo filled
wait
END
start shot on 1 vp run --place here vsh shot
await said shot filled
sleep 9
! ended shot || fail "set-up: the script has ended"
[ -n "$(find export -type f -size "${size}c")" ] || fail "the file has no name on the server, though the script has it open"
