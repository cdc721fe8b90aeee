# `timeout 100 vp run shot &`, then one `kill %1`. vp gets that SIGTERM, and timeout passes it on to its child and then to its group.
# The user has asked once, so the shot's trap saves its work. Here vp runs between them, as it does by chance on a busy machine. Control: dash.
cluster 2
cat >shot <<'END'
trap 'trap "" TERM; sleep 0.2; echo saved; exit' TERM
: >begun
while :; do sleep 0.05; done 2>/dev/null
END
core=$(taskset -pc $$ | sed 's/.* //; s/[-,].*//')
for round in 1 2 3 4; do
	rm -f begun
	start job taskset -c "$core" chrt --idle 0 timeout 100 chrt --other 0 $(either "vp run" dash) shot
	await test -e begun
	kill -s TERM -- "-${pid_of[job]}"
	finish job 25
	[ "$output" = saved ] || fail "round $round: $seen"
done
