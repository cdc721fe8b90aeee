# Another job has a log open. Its node pauses, and a coordinator dies. Meanwhile `vp run shot >>log` is typed on the file server, and ends.
# The other job then appends. No line is lost, or a job fails. Control: the node does not pause.
machines 5
file_server 1 2 3 4 5
set -- $(on 1 vp nodes --json | jq '.[] | select(.role != "coordinator").node')
seat=$(on 1 vp nodes --json | jq 'map(select(.role == "coordinator"))[-1].node')
daemon() { pgrep -f "vpd --config .*node-$1.toml" | sed -n 1p; }
start other on "$1" vp run --place here -c 'exec >>files/log; : >ready; until [ -e go ]; do sleep 0.02; done; echo other'
await test -e ready
keeper=$(daemon "$1")
trigger kill -STOP "$keeper"
kill -KILL "$(daemon "$seat")"
start shot on "$2" sh -c "vp run --place here -c 'echo own' >>server/log"
within 2 ended shot || true
kill -CONT "$keeper"
touch go
finish other 30
if [ "$status" = 0 ]; then
	finish shot 30
	output=$(grep -acxE 'own|other' server/log) || true
	seen+=", and the log gave: $output"
	expect_or_failure 2 'a write failed, since nobody can tell'
fi
