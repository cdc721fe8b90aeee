# A dash script renders two frames in turn. The first keeps a cache on its machine's own disk, and the second leaves its picture there for the script.
# A drain that waits begins during the first. The script gets its picture. Control: the first frame's cache is on the shared disk.
machines_with_disks 4
cache=$(either ssd/cache cache)
install /dev/stdin shot <<END
#!/bin/sh
(echo >$cache; echo begun; sleep 2; rm $cache)
(echo picture >ssd/picture; sleep 3)
cat ssd/picture && rm ssd/picture
END
start shot on 4 vp run --place here ./shot
await said shot begun
start drain on 1 vp drain --wait 4
finish shot 20
expect 0 'begun picture'
