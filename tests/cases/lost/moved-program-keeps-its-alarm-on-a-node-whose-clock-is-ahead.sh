# A wrapper sets an alarm of 100 s, is moved to a node whose wall clock is two minutes ahead, and executes `need`. The frame still has
# most of that time. Control: the clock is right.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
cluster 4
LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4 >/dev/null
await eval 'vp nodes --json | jq -e "all(.state == \"up\")" >/dev/null'
ln -s -- "$(either 120 0)" clock
wrapper='$| = 1; alarm 100; print "ready\n"; select undef, undef, undef, 0.1 until -e "go"; exec @ARGV'
start job env VP_NODE=1 vp run --place here perl -e "$wrapper" need perl -e '$left = alarm 0; print $left > 50 && $left <= 100 ? "kept" : $left'
await said job ready
vp migrate "$(vp jobs --json | jq '.[0].job')" 4
touch go
finish job 20
expect 0 "ready kept"
