# One machine's wall clock is an hour ahead. A frame is moved there, and ends a moment later. The history and `vp usage` charge it
# for the seconds that it ran. So they do a frame that is lost while its script is on that machine. Control: the clock is right.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
plan='--tag 3=far' machines 4
ln -s "$(either 3600 0)" clock
on 4 env LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4 >/dev/null
await all_up 4
on 1 vp drain 4
job=$(on 1 vp run --detach --output log -c 'need sh -c "echo \$\$; until [ -e go ]; do sleep 0.1; done"')
await test -s log
on 1 vp undrain 4
await on 1 vp migrate "$(cat log)" 4
touch go
on 1 vp wait "$job"
seconds=$(on 1 vp frames --json "$job" | jq '.[0].seconds | floor')
((seconds <= SECONDS)) ||
	fail "the frame is said to have run $seconds s, and vp usage charges $(on 1 vp usage --json | jq '.[0].core_hours_held') core hours"

job=$(on 4 vp run --detach --place here -c 'need -t far sh -c ": >begun; exec sleep 100" & wait')
await test -e begun
on 3 vp cluster kill 3
try wait 30 on 1 vp wait "$job"
expect 1 ''
try frames 30 on 1 vp frames --json "$job"
seconds=$(jq '.[0].seconds | floor' frames.out)
((seconds <= SECONDS)) || fail "the lost frame is said to have run $seconds s"
