# A node that is paused is told to stop, so it takes its time. Two etcd members die meanwhile. `vp cluster up` starts what is missing,
# whatever it says of that node, and the other nodes take jobs again. Control: the node is only paused.
cluster 4
vp cluster pause 2
trigger vp cluster stop 2
vp cluster kill etcd1 etcd2
try up 20 vp cluster up --timeout 10
within 5 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority, and $seen"
