# A frame times out on a stalled mount, and its retry waits for its bytes. Meanwhile a job that does not use the mount gets the machine's
# only core, times out and is tried again. Ctrl-C ends the first. Control: the mount does not stall.
. lib/served_by_network.sh
plan='--cores 1 --tag 4=render' machines 4
caching='' file_server 1 2 3 4
write_renderer
sed -i 's/600 if .* else 0/600/' server/render
start shot on 1 env -C files vp run --place here -c 'need -t render --retry 9 --on timeout --timeout 3 ./render'
await test -e server/begun
await eval 'ps -eo wchan:32,args | grep -q "nanosleep.*python3 ./rende[r]"' # Time in which it waited for the mount would not count.
trigger signal STOP view4
try other 30 on 1 vp run --place here -c 'need -t render --retry 1 --on timeout --timeout 2 sh -c "[ \$VP_ATTEMPT = 2 ] || sleep 600"'
expect 0 ''
signal INT shot
finish shot 10
expect 130 ''
control || grep -q 'writes were still waiting' shot.err || fail "its user was not warned: $seen"
