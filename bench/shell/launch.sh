# Forks $1 workers while growing a list of them, and then collects them, as a shot's group leader does.
worker() { exit $((k % 100)); }
k=0 hash=0
while [ $((k += 1)) -le "$1" ]; do
	worker &
	pids="$pids $!"
done
for pid in $pids; do
	wait "$pid"
	hash=$(((hash * 31 + $?) % 1000003))
done
echo "$hash"
