# One node's wall clock is set a month back. A shot is started on its machine, and runs on another. Then that node dies.
# The client turns to another node, since wall clocks play no part.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
machines 4
on 4 env LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4
await all_up 4
ln -s -- "$(either -2592000 0)" clock
start shot on 4 vp run --place here -c 'migrate 1 && echo started && until [ -e go ]; do sleep 0.2; done; echo done'
await said shot started
on 4 vp cluster kill 4
is_down() { on 1 vp nodes --json | jq -e '.[3].state == "down"' >/dev/null; }
await is_down
touch go
finish shot 20
expect 0 "started done"
