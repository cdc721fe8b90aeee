# A client is stopped, its machine's only daemon dies, and then it is killed. It has vanished, so its job is hung up.
# Control: the daemon lives.
machines 5
start job on 5 vp run --place here -c 'migrate 1 || exit; trap "touch hung-up; exit" HUP; echo ready; while :; do sleep 0.5; done'
await said job ready
signal STOP job
trigger on 5 vp cluster kill 5 >/dev/null
sleep 8
signal KILL job
within 20 test -e hung-up || fail "the job goes on, 20 s after its client was killed"
