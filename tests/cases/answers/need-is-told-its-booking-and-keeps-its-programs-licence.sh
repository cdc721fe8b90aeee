# A need has its cores and memory in VP_CORES and VP_MEMORY, and an inner need its part of them. A need that names a program with a default
# need holds that program's licence too. Control: the licence is asked for by hand.
vp cluster up --nodes 2 --cores 4 --memory 4G >/dev/null
tell='echo $VP_CORES $VP_MEMORY'
try booking 20 vp run -c 'need sh -c "$0"; need --retry 1 -c 2 -m 3G sh -c "$0"; need -c 4 need -c 2 sh -c "$0"' "$tell"
expect 0 "1 $((1 << 30)) 2 $((3 << 30)) 2 $((2 << 30))"
vp count lic 1
printf '#!/bin/sh\nmkdir licence || exit; sleep 1; rmdir licence; echo rendered\n' | install /dev/stdin nuke
need="need $(either '' '-r lic=1')"
try shot 30 vp run --need 'nuke: -r lic=1' -c "$need ./nuke & $need --retry 1 ./nuke & bash -c '$need ./nuke; exit' & wait"
expect 0 'rendered rendered rendered'
