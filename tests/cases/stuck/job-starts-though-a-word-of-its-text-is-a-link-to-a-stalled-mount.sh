# A mount has stalled, and links lead to it. Jobs that only have such a link's name inside a text still run. Control: no stall.
machines 2
mkdir nfs sub
start nfs on 1 lib/stallfs.py nfs
await said nfs mounted
ln -s /mnt/nfs/shows shows
ln -s /mnt/nfs studio
echo /mnt/studio/a >sub/list
stall
try word 10 on 1 vp run --place here -c 'echo all shows are done'
[ "$status" = 0 ] || unstall
expect 0 "all shows are done"
try rename 10 on 1 sh -c 'cd sub; exec vp run --place here sed s,/mnt/studio/a,b, list'
unstall
expect 0 b
