# The need in a Makefile's $(shell ...) has named half of the frames when a drain's deadline ends it. make must not encode a movie of those
# and give 0. Control: no node is drained.
vp cluster up --nodes 4 --tag 4=far >/dev/null
export VP_NODE=1
printf '#!/bin/bash\necho 1.exr\n: >begun\nuntil [ -e go ]; do sleep 0.1; done\necho 2.exr\n' | install /dev/stdin list-frames
printf 'movie: $(shell need -t far ./list-frames)\n\t@echo $^ >$@\n%%.exr:\n\t@touch $@\n' >Makefile
job=$(vp run --detach --place here make)
await test -e begun
trigger try drain 20 vp drain --deadline 3 4
touch go
try wait 30 sh -c "vp wait $job && cat movie"
expect_or_failure '1.exr 2.exr' 'make was killed'
