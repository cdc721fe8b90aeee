# `vp run shot >>log`, typed on the file server, is stopped. Its job prints a line and is killed, and `vp run` is continued.
# It appends the line. If another job has the log open, it says that the line is lost, and tears none. Control: no other job has.
machines 3
file_server 1 2 3
has_ended() { on 1 vp ps --json | jq -e "all(.job != $1)" >/dev/null; }
late_line() {
	start shot on 2 sh -c "exec vp run --place here -c 'echo \$\$ >$1.job; until [ -e $1.go ]; do sleep 0.02; done
		echo a longer line & sleep 1; kill -KILL 0' >>server/$1"
	await test -s "$1.job"
	signal STOP shot
	touch "$1.go"
	await has_ended "$(cat "$1.job")"
	on 1 vp wait "$(cat "$1.job")" 2>/dev/null || true
	signal CONT shot
	finish shot 30
}
late_line alone
output=$(cat server/alone)
expect 137 'a longer line'

start other on 3 vp run --place here -c "exec >>files/$(either shared another); : >ready; until [ -e go ]; do sleep 0.02; done; echo other"
await test -e ready
late_line shared
touch go
finish other 30
expect 0 ''
[ "$(cat server/shared)" = "$(either other 'a longer line')" ] || fail "the log has: $(paste -sd'|' server/shared)"
control || grep -q 'output was lost' shot.err || fail "vp run said: $(cat shot.err)"
