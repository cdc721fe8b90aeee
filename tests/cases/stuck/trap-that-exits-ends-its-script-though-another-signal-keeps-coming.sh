# A script is asked for a report by USR1 more often than it can make one. Its trap for HUP says `exit`, and that ends it. The control is dash.
cluster 1
cat >shot <<'END'
trap 'sleep 0.2' USR1
trap 'exit 7' HUP
(
	for i in 1 2 3 4; do kill -USR1 $$; sleep 0.1; done
	kill -HUP $$
	while kill -USR1 $$; do sleep 0.1; done
) >/dev/null 2>&1 &
while :; do sleep 0.1; done
END
try shot 10 $(either 'vp run' dash) ./shot
expect 7 ''
