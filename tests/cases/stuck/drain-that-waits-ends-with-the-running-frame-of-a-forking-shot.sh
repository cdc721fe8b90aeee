# A dash script renders one frame after another, each in a subshell that keeps a cache on its machine's own disk and removes it at its end.
# `vp drain --wait` waits for the frame that is running, and not for the whole shot. Control: the cache is on the shared disk.
machines_with_disks 4
cache=$(either ssd/cache cache)
printf '#!/bin/sh\nuntil [ -e go ]; do (echo >%s; hostname; sleep 3; rm %s); done\n' $cache $cache >shot
chmod +x shot
start shot on 4 vp run --place here ./shot
await said shot render4
try drain 12 on 1 vp drain --wait 4
[[ $status = 0 && $(grep -c render4 shot.out) -le 2 ]] || fail "$(grep -c render4 shot.out) frames began on the node; $seen"
touch go
finish shot 10
[ "$status" = 0 ] || fail "$seen"
