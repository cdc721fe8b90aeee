# The command of a Makefile's $(shell ...) has named half of the frames when its node fails. make must not encode a movie of those.
# Its caller tries again, and gives its own status. Control: no node fails.
cluster 5
export VP_NODE=1
printf '#!/bin/bash\necho 1.exr\necho $$ >lister\nuntil [ -e go ]; do sleep 0.1; done\necho 2.exr\n' | install /dev/stdin list-frames
printf 'movie: $(shell ./list-frames)\n\t@echo $^ >$@\n%%.exr:\n\t@touch $@\n' >Makefile
job=$(vp run --detach --place here -c 'make || make')
await test -s lister
await vp migrate "$(cat lister)" 5
trigger vp cluster kill 5
touch go
try wait 40 sh -c "vp wait $job && cat movie"
expect 0 '1.exr 2.exr'
