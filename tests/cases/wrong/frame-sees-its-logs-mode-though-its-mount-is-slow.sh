# `vp run shot >files/log`. The frame's machine has a mount of that log which stalls for up to 8 s. The frame still finds the log's permissions
# on its stdout. Control: no mount stalls.
machines 3
file_server 1 2
echo 'migrate 2; : >there; until [ -e go ]; do sleep 0.1; done; python3 -c "import os; os.write(2, b\"%o\" % (os.fstat(1).st_mode & 0o777))" 2>mode' >shot
start job on 1 sh -c 'umask 22; exec vp run --place here shot >files/log'
await test -e there
mount=${pid_of[view2]}
trigger kill -s STOP "$mount"
touch go
within 8 test -s mode || true
kill -s CONT "$mount"
finish job 30
expect 0 ""
[ "$(cat mode)" = 644 ] || fail "the mode was $(cat mode)"
