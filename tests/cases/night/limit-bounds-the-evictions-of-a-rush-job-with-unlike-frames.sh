# "Only as many are evicted as the waiting needs can replace, so `vp limit` bounds the harm." A job with a limit of 2 cores is rushed.
# Its passes ask for different amounts of memory. Only 2 of the other job's 8 frames are evicted. Control: its frames are all alike.
vp cluster up --nodes 2 --cores 4 --memory 8G >/dev/null
start low vp run -c 'for f in 1 2 3 4 5 6 7 8; do
	need --evict TERM:5 sh -c "trap \"echo evicted; exit 1\" TERM; echo began; sleep 100 & wait" &
done; wait'
has() { [ "$(grep -c "$2" "$1")" -ge "$3" ]; }
await has low.out began 8
rush=$(vp run -d --output rush.log -c 'for m; do for f in 1 2; do need -m "$m" sh -c "echo began; sleep 100" & done; done; wait' \
	shot $(either '100M 200M 300M 400M' '100M 100M 100M 100M'))
await listed "map(select(.job == $rush and .state == \"queued\")) | length == 8"
vp limit "$rush" --cores 2
vp priority "$rush" 50
await has rush.log began 2
sleep 2
evicted=$(grep -c evicted low.out)
[ "$evicted" = 2 ] || fail "$evicted frames were evicted, so that $(grep -c began rush.log) could run"
