# A subshell exits with a lock on the file server, whose close stalls. Meanwhile the job can be listed and another node's death is settled.
# SIGKILL ends the wait, and the job fails, since the lock may have outlasted its holder. Control: the close does not stall.
machines 1 5
options=staged file_server 1
echo '(exec 9>files/lock; flock 9; echo "sleep $1" >/tmp/at-flush; echo $VPID >holder) & wait; echo collected' >script
start shot on 1 env VP_NODE=1 vp run --place here script "$(either 25 0)"
await test -s holder
if ! control; then
	! within 1 said shot collected || fail "the exit was reported before the close had ended"
	try listing 5 on 1 vp ps --json
	[ "$status" = 0 ] || fail "$seen"
	on 1 vp cluster kill 5
	try drain 10 on 1 vp drain 4
	[ "$status" = 0 ] || fail "$seen"
	on 1 vp kill -s KILL "$(cat holder)"
fi
finish shot 5
expect "$(either 1 0)" collected
control || grep -q "the lock may have outlasted it" shot.err || fail "$seen"
