# Machines 1 to 3 have 24 nodes each, and 4 and 5 have one. Machine 5 has TCP only with machine 4. Heartbeats pass. A path works, so the
# frame on 5 lives through ten seconds of signals, and answers. Control: 5 has TCP with machine 3 too, so a third of the nodes can relay.
# The size matters: in this farm, every early search for a relay passes over machine 4.
ip link add name switch up type bridge
vp cluster plan /run/farm 198.18.0.{1..5} --nodes-each 24 >/dev/null
rm /run/farm/198.18.0.4/private/node-{74..96}.toml /run/farm/198.18.0.5/private/node-{98..120}.toml
for n in 1 2 3 4 5; do machine $n; done
for n in 1 2 3 4 5; do start "up$n" on $n vp cluster up; done
for n in 1 2 3 4 5; do
	finish "up$n" 40
	[ "$status" = 0 ] || fail "set-up: $seen"
done
await all_up 74
await are_seated
start job on 1 vp run --place here -c '
	{ migrate 97 || exit; trap : USR1; trap "exit 0" USR2; echo ready; while :; do sleep 0.1; done; } &
	until [ -e go ]; do sleep 0.1; done
	for second in 1 2 3 4 5 6 7 8 9 10; do kill -s USR1 $! && sleep 1; done
	kill -s USR2 $!; wait $!; echo $WAIT_REASON'
await said job ready
walled=198.18.0.1-198.18.0.$(either 3 2)
drop ip saddr 198.18.0.5 ip daddr "$walled" ip protocol tcp
drop ip daddr 198.18.0.5 ip saddr "$walled" ip protocol tcp
touch go
finish job 40
expect 0 "ready exited"
