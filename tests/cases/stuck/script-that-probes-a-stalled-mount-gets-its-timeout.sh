# A mount has stalled. Commands that only have its name inside a text still run: a probe with a time limit, and sed. Control: no stall.
machines 2
mkdir nfs
start nfs on 1 lib/stallfs.py nfs
await said nfs mounted
stall
echo /mnt/nfs/a >list
try rename 10 on 1 vp run --place here sed 's,/mnt/nfs/a,/mnt/b,' list
first=$seen; [ "$status: $output" != "0: /mnt/b" ] || first=
try probe 10 on 1 vp run --place here bash -c 'timeout -s KILL 1 python3 -c "open(\"/mnt/nfs/scene\")" 2>/dev/null; echo probed'
unstall
[ -z "$first" ] || fail "$first; $seen"
expect 0 probed
