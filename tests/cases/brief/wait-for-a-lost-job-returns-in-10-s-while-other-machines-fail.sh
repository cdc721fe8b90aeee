# The node of a job's only process crashes. Idle nodes then crash too, one every 3 s. No coordinator or member of etcd is
# harmed, so `vp wait` gives the job's status within 10 s.
cluster 12
export VP_NODE=1
start shot vp run --place here -c 'migrate 2 && echo $$ && exec sleep 1000'
await said shot .
start waiter vp wait "$(cat shot.out)"
now() { date +%s%3N; }
vp cluster kill 2
died=$(now)
trigger start others bash -c 'for n in 4 5 6 8 9 10; do sleep 3; vp cluster kill $n; done'
finish waiter 40
took=$(($(now) - died))
((status == 137 && took <= 10000)) || fail "after $took ms, $seen"
