# `vp run shot <list`. The shot has read the list to its end when the client is killed. Its handler runs a program that reads stdin too,
# and then saves a checkpoint. Control: the client gets SIGHUP.
cluster 2
seq 3 >list
cat >shot <<'END'
trap 'cat >rest; echo 90 >checkpoint; exit' HUP
cat >frames
: >begun
sleep 100 & wait
END
start job sh -c 'exec vp run --grace 10 shot <list'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal "$(either KILL HUP)" job
try waiter 20 vp wait "$job"
[ -s checkpoint ] || fail "there is no checkpoint; $seen"
