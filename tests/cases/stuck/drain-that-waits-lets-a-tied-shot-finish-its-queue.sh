# A shot keeps its files in /dev/shm, so it is tied to its machine, and has frames in the queue. `vp drain --wait` waits for it to end,
# so those frames must run. Control: no drain.
machines 4
cat >shot <<'END'
d=$(mktemp -dp /dev/shm)
for frame in 1 2 3; do need -r nuke=1 sh -c ": >begun; until [ -e go ]; do sleep 0.1; done; echo >$d/$frame" & done
wait
rm -r "$d"
END
on 4 vp count nuke 1 >/dev/null
start job on 4 vp run shot
await test -e begun
trigger start drain on 1 vp drain --wait 4
trigger await grep -q waiting drain.err
touch go
finish job 30
[ "$status" = 0 ] || fail "$seen; why: $(on 1 vp ps --json | jq -c 'map(.why)')"
trigger finish drain 30
[ "$status" = 0 ] || fail "the drain: $seen"
