# A job's /dev/shm is hidden from other jobs, keeps all its processes on that machine while it has a file, and goes when the job ends.
# A file that is left there on another machine than the script's fails the job. Control: it is left on the script's.
machines 2 2
start shot on 1 vp run --place here -c '(echo $VPID; exec sleep 60) & sleeper=$!; dash -c "echo look >/dev/shm/a"; echo made
	until [ -e go ]; do sleep 0.1; done; migrate 2; cat /dev/shm/a; migrate 1; cat /dev/shm/a; kill $sleeper'
await said shot made
await said shot '^[0-9]'
sleeper=$(grep '^[0-9]' shot.out)
try other 20 on 1 vp run --place here ls -A /dev/shm
expect 0 ""
try move 20 on 1 vp migrate "$sleeper" 3
[ "$status" = 1 ] && grep -q /dev/shm/a move.err || fail "$seen"
touch go
finish shot 20
[[ "$status: $output" = 0:*" look look" ]] || fail "$seen"
is_gone() { [ -z "$(on 1 find /dev/shm -name a)" ]; }
within 30 is_gone || fail "the ended job's file is still in the machine's memory"

try shot 20 on 1 vp run --place here -c "(migrate $(either 3 2); dash -c 'echo pixels >/dev/shm/b')"
if control; then expect 0 ""; else [ "$status" = 1 ] && grep -q '/dev/shm/b was left on machine 198.18.0.2' shot.err || fail "$seen"; fi
