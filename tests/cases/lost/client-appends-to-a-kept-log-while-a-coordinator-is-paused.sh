# Another job has a log open. `vp run shot >>log`, typed on the file server, begins and ends while one coordinator is paused, for each in turn.
# The other job then appends. No line is lost, or the shot fails. Control: nothing is paused.
machines 5
file_server 1 2 3 4 5
set -- $(on 1 vp nodes --json | jq '.[] | select(.role != "coordinator").node')
seats=$(on 1 vp nodes --json | jq '.[] | select(.role == "coordinator").node')
made=0
for seat in $seats; do
	until ((made += 1)) && : >"server/log$made" && ((($(stat -c %i "server/log$made") + 1 - seat) % 3 == 0)); do :; done
	log=log$made
	start other on "$1" vp run --place here -c "exec >>files/$log; : >ready$seat; until [ -e go$seat ]; do sleep 0.02; done; echo other"
	await test -e "ready$seat"
	daemon=$(pgrep -f "vpd --config .*node-$seat.toml" | head -n 1)
	trigger kill -STOP "$daemon"
	start shot on "$2" sh -c "vp run --place here -c 'echo own' >>server/$log"
	within 1 ended shot || true
	kill -CONT "$daemon"
	touch "go$seat"
	finish other 30
	finish shot 30
	output=$(grep -acxE 'own|other' "server/$log") || true
	seen+=", and the log gave: $output"
	expect_or_failure 2 'a write failed, since nobody can tell'
done
