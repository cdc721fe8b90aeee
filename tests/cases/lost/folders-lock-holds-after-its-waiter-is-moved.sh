# A script locks its output folder by `exec 9<out; flock 9`, and has to wait. If that `flock` is moved meanwhile, the
# script still has the lock once `flock` has succeeded, so nobody else gets it.
machines 3
mkdir out
install /dev/stdin publish <<'END'
#!/bin/bash
exec 9<out
flock 9 && echo locked
until [ -e stop ]; do sleep 0.2; done
END
start first on 1 vp run flock out sh -c 'echo locked; until [ -e go ]; do sleep 0.1; done'
await said first locked
start second on 1 vp run ./publish
waiter() { on 1 vp ps --json | jq -er '.[] | select(.command == "flock 9") | "\(.pid) \(.node % 3 + 1)"' >move; }
await waiter
trigger on 1 vp migrate - <move
touch go
await said second locked
try third 10 on 1 vp run flock -n out echo intruded
touch stop
[ "$status: $output" = "1: " ] && intruder='' || intruder=$seen
finish second 10
[ -z "$intruder" ] || [ "$status" != 0 ] || fail "two had the lock: $intruder; $seen"
expect_or_failure locked
