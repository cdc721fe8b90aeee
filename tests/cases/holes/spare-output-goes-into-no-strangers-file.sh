# A job's client is killed, and its trap prints a secret. Another user has foreseen the name vp-J.out, and has made it a link, or a file of theirs.
# Nothing is written there, and the write fails.
cluster 2
for plant in 'ln -s ../victim' 'install -o 61101 -m 666 /dev/null'; do
	rm -rf shot
	mkdir shot
	: >victim
	start job sh -c 'cd shot; exec vp run --grace 10 -c "$1"' - 'trap "/bin/echo secret; echo \$? >status; exit" HUP; echo $$ >job; sleep 100 & wait'
	await test -s shot/job
	$plant "shot/vp-$(cat shot/job).out"
	signal KILL job
	await test -s shot/status
	! grep -q secret victim shot/vp-*.out || fail "the secret was written, after $plant"
	[ "$(cat shot/status)" != 0 ] || fail "the write succeeded, and went nowhere"
done
