# On a farm of two machines etcd has one member. `vp cluster restart --wipe etcd1` is refused, and so must change nothing.
machines 2
trigger try wipe 20 on 1 vp cluster restart --wipe etcd1
control || [ "$status" = 1 ] || fail "set-up: $seen"
try job 15 on 2 vp run -c 'echo works'
expect 0 works
