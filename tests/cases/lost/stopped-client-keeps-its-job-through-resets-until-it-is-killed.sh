# A stopped client keeps its job however often its connections are reset, and does not hold up a drain meanwhile.
# Once it is killed it has vanished, and its job is hung up at once. Control: nothing is reset.
machines 4
workstation
start job on 9 env VP_NODE=4 vp run --place here -c 'migrate 1 || exit; trap "touch hung-up; exit" HUP; echo started; while :; do sleep 0.2; done'
await said job started
client=$(pgrep -f '^vp run --place here')
set +m
kill -STOP "$client"
for _ in 1 2 3; do
	trigger on 9 ss -Kt state established >/dev/null
	sleep 3
	[ ! -e hung-up ] || fail "the job was hung up while its client was stopped"
done
try drain 20 on 1 vp drain 4
[ "$status" = 0 ] || fail "$seen"
kill -KILL "$client"
within 10 test -e hung-up || fail "the job goes on, 10 s after its client was killed"
