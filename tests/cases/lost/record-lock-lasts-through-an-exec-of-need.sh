# A launcher takes a record lock, and executes the renderer, which keeps it. If that renderer has a default need, the lock
# must not be lost, nor may it run with no room. So the job fails.
cluster 1
install /dev/stdin launch <<'END'
#!/usr/bin/python3
import fcntl, os, sys
lock = os.open("cache.lock", os.O_RDWR | os.O_CREAT)
fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
os.set_inheritable(lock, True)
os.execvp(sys.argv[1], sys.argv[1:])
END
printf '#!/bin/sh\necho rendering; until [ -e stop ]; do sleep 0.1; done\n' | install /dev/stdin render
start first vp run --need "$(either render other): -c 1" ./launch ./render
has_begun() { said first rendering || ended first; }
await has_begun
try second 10 vp run ./launch echo intruded
intruder=$output
touch stop
finish first 10
output+=$intruder seen+=", and a second launcher $intruder"
# A program that is refused leaves the lock free. One that runs has its room too.
if control; then expect 0 rendering; else expect 1 intruded; fi
control || grep -q 'could not wait for its default need' first.err || fail "it does not say why: $seen"
