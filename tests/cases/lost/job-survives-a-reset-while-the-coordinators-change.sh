# A client whose connection breaks comes straight back, and its job goes on, also if the ledger cannot answer just then because
# a coordinator has failed and etcd stalls. Control: etcd does not stall, and no coordinator fails.
machines 6
workstation
roles=$(on 1 vp nodes --json)
coordinator=$(jq '[.[] | select(.role == "coordinator").node] | last' <<<"$roles")
worker=$(jq '[.[] | select(.role != "coordinator").node] | last' <<<"$roles")
for k in $(seq 8); do
	start "job$k" on 9 env VP_NODE="$worker" vp run --place here -c 'echo started; until [ -e go ]; do sleep 0.2; done; echo finished'
done
for k in $(seq 8); do await said "job$k" started; done
trigger on "$coordinator" vp cluster kill "$coordinator" >/dev/null
for n in 1 2 3; do trigger on "$n" vp cluster pause "etcd$n"; done
for n in $(jq '.[] | select(.role == "coordinator").node' <<<"$roles" | head -n 2); do trigger on "$n" vp cluster pause "$n"; done
on 9 ss -Kt state established >/dev/null
sleep 3
for n in $(jq '.[] | select(.role == "coordinator").node' <<<"$roles" | head -n 2); do on "$n" vp cluster resume "$n"; done
for n in 1 2 3; do on "$n" vp cluster resume "etcd$n"; done
sleep 10
touch go
for k in $(seq 8); do
	finish "job$k" 20
	expect 0 "started finished"
done
