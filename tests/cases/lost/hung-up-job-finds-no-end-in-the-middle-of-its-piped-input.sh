# `cat list | vp run shot`, and the client is killed. The shot ignores SIGHUP, as under nohup, and replaces the list with a copy once it has read
# it to its end. The list is still whole. Control: the client lives.
cluster 2
seq 1000 >list
cat >shot <<'END'
trap '' HUP
{ dd bs=8 count=1 status=none; : >begun; until [ -e go ]; do sleep 0.05; done; cat; } >new && mv new list
END
start job bash -c 'exec vp run shot < <(cat list)'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
trigger signal KILL job
trigger await ended job
touch go
try waiter 20 vp wait "$job"
[ "$(wc -l <list)" = 1000 ] || fail "the list has $(wc -l <list) lines of 1000; $seen"
