# A wrapper sets an alarm of a minute as its frame's time limit, and executes `need`. The node that has the room has a wall clock that
# is two minutes ahead. The frame runs, since wall clocks play no part. Control: the clock is right.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
vp cluster up --nodes 4 --tag 4=gpu >/dev/null
LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4 >/dev/null
await eval 'vp nodes --json | jq -e "all(.state == \"up\")" >/dev/null'
ln -s -- "$(either 120 0)" clock
try job 20 env VP_NODE=1 vp run --place here perl -e 'alarm 60; exec @ARGV' need -t gpu sh -c 'sleep 0.5; echo rendered'
expect 0 rendered
