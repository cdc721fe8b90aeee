# `vp run --retry` runs the job again if node failure kills its first process, also when that was the only node of the client's machine.
# Control: the first process dies with another machine's node.
machines 5
victim=$(either 4 5)
start job on 4 vp run --retry 1 -c "[ \$VP_ATTEMPT = 2 ] || { migrate $victim; touch begun; sleep 100; }; echo rendered"
await test -e begun
on $victim vp cluster kill $victim
finish job 25
expect 0 rendered
