# After a power cut one etcd machine is gone for good. Of the two that are left, one asks to be vouched for. The operator stops both
# services, runs the command that it named, and starts them. The store returns. Control: the services are left running.
cluster 1
vp cluster down --keep
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
for n in 1 2; do serve $n; done
await grep -q 'cluster vouch' etcd1.err etcd2.err
sleep 2
asked=$(sed -n 's/.*run: vp cluster vouch //p' etcd[12].err)
for n in 1 2; do trigger signal TERM "etcd$n"; done
for n in 1 2; do trigger await ended "etcd$n"; done
for settings in $asked; do vp cluster vouch "$settings"; done
for n in 1 2; do trigger serve $n; done
within 15 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority: $(grep -h '^vp' etcd[12].err)"
