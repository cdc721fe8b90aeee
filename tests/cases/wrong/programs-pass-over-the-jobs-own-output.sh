# cat, tar and a grep that bash starts all know the file that `vp run` was redirected to, and do not read it.
cluster 2
mkdir logs
seq -f 'ERROR in tile %g' 50000 >logs/frame.log
run=$(either 'vp run' '')
try cat 30 sh -c "cd logs; ulimit -f 20000; $run cat frame.log all >all"
cmp -s logs/frame.log logs/all || fail "cat has read its own output: $seen"
try grep 30 sh -c "cd logs; ulimit -f 20000; $run bash -c 'grep -h ERROR frame.log all; true' >all"
cmp -s logs/frame.log logs/all || fail "grep has read its own output: $seen"
try tar 30 sh -c "cd logs; $run tar cf - frame.log all >all"
[ "$(tar tf logs/all)" = frame.log ] || fail "the archive holds itself: $seen"
