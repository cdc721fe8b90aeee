# An interpreter that has read its script to the end locks that file in its own process. Control: the jobs are in the foreground.
install /dev/stdin publish <<'END'
#!/usr/bin/env python3
import fcntl, time
own = open(__file__)
try:
    fcntl.flock(own, fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    print("busy", file=open("log", "a"), flush=True)
    raise SystemExit(3)
print("inside", file=open("log", "a"), flush=True)
time.sleep(1000)
END
cluster 2
: >log
has_lines() { [ "$(wc -l <log)" = "$1" ]; }
start first vp run $(either --detach '') ./publish
await has_lines 1
start second vp run $(either --detach '') ./publish
await has_lines 2
[ "$(paste -sd' ' log)" = "inside busy" ] || fail "both jobs have the lock: $(paste -sd' ' log)"
! flock -n publish true || fail "a process outside the farm has got the lock"
