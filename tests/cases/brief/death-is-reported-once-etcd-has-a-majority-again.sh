# A node crashes while two members of etcd are stalled for 12 s. Its process is reported dead within 10 s of their return, and the
# stall kills nobody else.
cluster 6
export VP_NODE=1
start shot vp run --place here -c '{ migrate 5 && echo started && sleep 1000; } & wait $!; echo "$WAIT_REASON" >reason'
await said shot started
trigger vp cluster pause etcd1,etcd2
vp cluster kill 5
trigger sleep 12
trigger vp cluster resume etcd1,etcd2
within 10 test -s reason || fail "no report 10 s after etcd had its majority"
[ "$(cat reason)" = "killed by node failure" ] || fail "$(cat reason)"
finish shot 20
expect 0 started
