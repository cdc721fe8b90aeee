# One node's wall clock is set a month ahead. A workstation's new ticket is good on the three others, so its commands go through those.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
machines 4
on 4 env LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4
await all_up 4
workstation
ln -s "$(either 2592000 0)" clock
for i in $(seq 40); do
	try job 10 on 9 vp run -c 'echo ran'
	expect 0 ran
done
