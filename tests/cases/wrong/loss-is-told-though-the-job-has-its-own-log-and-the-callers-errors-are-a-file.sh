# Under `vp run shot 2>&1 | tee log` the shot sends both streams to a log of its own, and loses a frame with its node. The calling script runs as
# `night >night.log 2>&1`, and goes on. The loss is told in one of the two logs. Control: the shot keeps its streams.
cluster 5
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot <<END
$(either 'exec >shot.log 2>&1' :)
{ migrate $1; : >begun; sleep 100; } &
wait
END
echo 'vp run --place here shot 2>&1 | tee log; echo "the shot gave $PIPESTATUS"; seq -f "published frame %g" 20; : >over' >night
start job env VP_NODE="$2" bash -c "bash night >night.log 2>&1"
await test -e begun
sleep 3
vp cluster kill "$1"
await test -e over
grep -q "node failure" log night.log || fail "nothing tells of the lost frame: $(head -n 2 night.log)"
