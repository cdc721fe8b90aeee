# Six frames print numbered lines, and are moved about. A client attaches through node 2, and then, while two members of etcd are paused,
# another through node 1, where the job began. Every node and both clients are healthy, so each line goes to just one client.
# Control: etcd is not paused.
cluster 12
start first env VP_NODE=1 vp run -c 'echo $$ >job; for who in a b c d e f; do
	{ echo $VPID >>frames; k=0; until [ -e go ]; do echo $who $((k += 1)); sleep 0.05; done; } &
done; wait'
await said first 'f 10'
start old env VP_NODE=2 vp attach "$(cat job)"
finish first 20
await said old f
sleep 0.5
trigger vp cluster pause etcd1 etcd2
start new env VP_NODE=1 vp attach "$(cat job)"
for round in $(seq 20); do
	for pid in $(cat frames); do echo "$pid $((RANDOM % 12 + 1))"; done
	sleep 0.25
done | VP_NODE=3 vp migrate - >/dev/null
trigger vp cluster resume etcd1 etcd2
finish old 20
await said new .
touch go
finish new 20
[ "$status" = 0 ] || fail "$seen"
twice=$(sort old.out new.out | uniq -d | wc -l)
((twice == 0)) || fail "$twice lines went to both clients"
