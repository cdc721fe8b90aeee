# With `1<>picture`, a job writes over a part of a file. If it is run again, the rest of that file is still there.
# Control: no node fails.
vp cluster up --nodes 5 >/dev/null
cat >retouch <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 5
echo new
echo >>begun
until [ -e go ]; do sleep 0.1; done
END
printf '%s\n' old precious >picture
start job env VP_NODE=1 sh -c 'exec vp run --retry 1 ./retouch 1<>picture'
await test -e begun
sleep 0.5
trigger vp cluster kill 5
touch go
finish job 20
[ "$(paste -s -d' ' picture)" = 'new precious' ] || fail "the picture has '$(paste -s -d' ' picture)', and $seen"
