# A frame has 30 GiB of caches mapped for writing (one file, under sixty names), and its daemon dies on a living machine. Its parent hears of that
# at once, and not only when the lease has run out. Control: the caches are small.
cluster 5
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
head -c "$(either 512M 4K)" /dev/zero >cache0
for n in {1..59}; do ln cache0 "cache$n"; done
cat >frame.py <<'END'
import mmap, os, sys, time
caches = [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in sys.argv[1:]]
open("begun", "w")
time.sleep(100)
END
start job env VP_NODE="$2" vp run --place here -c '{ migrate $1; python3 frame.py cache*; } & wait $!; echo "$WAIT_REASON"' vsh "$1"
await test -e begun
sleep 0.5
kill -KILL "$(vp cluster status --json | jq ".[] | select(.node == $1).pid")"
sleep 2
said job 'killed by node failure' || fail "the parent has heard nothing after 2 s"
