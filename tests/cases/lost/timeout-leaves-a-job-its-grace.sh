# `timeout 1 vp run shot`: the shot's trap saves its work. timeout sends SIGTERM to its child and at once again to its group, which is not a
# user's second try. Here vp runs between the two, as it does by chance on a busy machine. Control: dash.
cluster 2
cat >shot <<'END'
trap 'trap "" TERM; sleep 0.2; echo saved; exit' TERM
while :; do sleep 0.05; done 2>/dev/null
END
core=$(taskset -pc $$ | sed 's/.* //; s/[-,].*//')
for round in 1 2 3 4; do
	try job 25 taskset -c "$core" chrt --idle 0 timeout 1 chrt --other 0 $(either "vp run" dash) shot
	expect 124 saved
done
