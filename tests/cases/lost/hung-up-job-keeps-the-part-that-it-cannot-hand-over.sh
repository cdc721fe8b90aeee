# `vp run shot >whole`, and the client is killed. The shot's trap for SIGHUP hands over what it has with `cat part && rm part`.
# The part is then in one of those files, or in vp-J.out. Control: the client gets SIGHUP, and so lives to write it.
cluster 2
echo picture >part
cat >shot <<'END'
trap 'cat part && rm part; exit' HUP
: >begun
while :; do sleep 0.1; done 2>/dev/null
END
start job vp run shot
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal "$(either KILL HUP)" job
try waiter 20 vp wait "$job"
finish job 10
[ -e part ] || said job picture || grep -qs picture "vp-$job.out" || fail "cat succeeded and the part was removed, but the output is empty"
