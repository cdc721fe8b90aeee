# The client of a job with a long grace is killed, and the user attaches anew. A read of its input file that began meanwhile gets the new client's line,
# or ends. Control: the read begins after the attach.
cluster 2
echo old >list
start job sh -c 'exec "$@" <list' - vp run --grace 60 -c 'trap ": >hung" HUP; : >begun; until [ -e go ]; do sleep 0.05; done; : >reading; read -r line; echo "$line" >got'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal KILL job
await test -e hung
sleep 1
trigger touch go
trigger await test -e reading
sleep 1
start new sh -c "echo hello | vp attach $job"
sleep 2
touch go
within 15 test -e got || fail "the read still waits 15 s after the attach"
