# A client whose connection breaks comes straight back, and its job goes on, also if the coordinators stall just then.
# Control: they do not.
machines 6
workstation
roles=$(on 1 vp nodes --json)
coordinators=$(jq '.[] | select(.role == "coordinator").node' <<<"$roles")
worker=$(jq '[.[] | select(.role != "coordinator").node] | last' <<<"$roles")
for k in $(seq 8); do
	start "job$k" on 9 env VP_NODE="$worker" vp run --place here -c 'echo started; until [ -e go ]; do sleep 0.2; done; echo finished'
done
for k in $(seq 8); do await said "job$k" started; done
sleep 1
for n in $coordinators; do trigger on "$n" vp cluster pause "$n"; done
on 9 ss -Kt state established >/dev/null
sleep 2
for n in $coordinators; do on "$n" vp cluster resume "$n"; done
sleep 5
touch go
for k in $(seq 8); do
	finish "job$k" 20
	expect 0 "started finished"
done
