# Subshells of two jobs, several on each of two machines, take a lock through a descriptor
# of their own to update a counter, and lose no update. Control: they run on one machine.
machines 3
file_server 1 2 3
: >server/lock
echo 0 >counter
cat >shot <<'END'
for worker in 1 2 3; do
	(migrate $1; for turn in 1 2 3 4 5 6 7 8; do (flock 9 && n=$(cat counter) && sleep 0.01 && echo $((n + 1)) >counter) 9>files/lock; done) &
done
wait
END
start a on 1 vp run --place here shot 2
start b on 1 vp run --place here shot "$(either 3 2)"
for job in a b; do finish $job 90; expect 0 ""; done
[ "$(cat counter)" = 48 ] || fail "the counter is $(cat counter) and not 48"
