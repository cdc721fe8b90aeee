# Frames wait for another job's lock in /tmp, as `(flock 9; ...) 9>>lock`, and their job is stopped, as by Ctrl-Z. The holder ends. A third job,
# on another machine, gets the lock. Control: the third is on the same machine.
machines 3
for r in $(seq 12); do
	rm -f over
	start holder on 1 vp run --place here -c "migrate 2; flock /tmp/lock$r sh -c 'echo held; until [ -e over ]; do sleep 0.1; done'"
	await said holder held
	start waiter on 1 vp run --place here -c "migrate 2; for i in \$(seq 24); do (flock 9; :) 9>>/tmp/lock$r & done; sleep 0.7; echo stop; kill -STOP 0; wait"
	await said waiter stop
	sleep 0.3
	touch over
	finish holder 10
	try third 15 on 1 vp run --place here -c "migrate $(either 3 2); flock -w 8 /tmp/lock$r echo locked"
	[ "$output" = locked ] || fail "round $r: $seen"
done
