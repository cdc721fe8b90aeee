# A Ctrl-C waits for a silent node, while the client's own node keeps answering late. The client repeats it through other nodes, but ever more rarely.
# Control: the client's node answers at once.
vp cluster up --nodes 4 --lease-ms 30000 >/dev/null
start job env VP_NODE=1 vp run --place here -c '(migrate 2; echo up; sleep 1000) & wait'
await said job up
vp cluster pause 2 >/dev/null
signal INT job
for _ in {1..20}; do
	trigger vp cluster pause 1 >/dev/null
	sleep 0.45
	trigger vp cluster resume 1 >/dev/null
	sleep 0.05
done
vp cluster resume 2 >/dev/null
finish job 20
expect 130 up
vp trace --last 100 -o trace.json >/dev/null
repeats=$(jq '[.traceEvents[] | select(.name == "client: interrupt")] | length' trace.json)
((repeats >= 1 && repeats <= 10)) || fail "the nodes were asked $repeats times to interrupt the job"
