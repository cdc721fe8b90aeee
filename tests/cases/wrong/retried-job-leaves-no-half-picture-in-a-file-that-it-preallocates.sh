# With `vp run --retry 1 render >picture`, a lost attempt's output is taken out of the file, also if the renderer has
# reserved its room first. Control: no node fails.
vp cluster up --nodes 5 >/dev/null
cat >render <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 5
python3 -c 'import os; os.posix_fallocate(1, 0, 11)'
echo top
: >begun
until [ -e go ]; do sleep 0.1; done
echo bottom
END
start job env VP_NODE=1 sh -c 'exec vp run --retry 1 ./render >picture'
await test -e begun
sleep 0.5
trigger vp cluster kill 5
touch go
finish job 20
[ "$status: $(paste -s -d' ' picture)" = '0: top bottom' ] || fail "the picture has '$(paste -s -d' ' picture)', and $seen"
