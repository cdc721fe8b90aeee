# Three workers of one job take turns at a lock in /tmp. Another job of the same user, on another machine, waits for it and gets its turn.
# Control: it is on the same machine.
machines 3
start busy on 1 vp run --place here -c 'migrate 2; for i in 1 2 3; do (until [ -e over ]; do flock /tmp/lock sleep 0.05; sleep 0.02; done) & done; echo go; wait'
await said busy go
sleep 0.5
try other 30 on 1 vp run --place here -c 'migrate $1; flock -w 10 /tmp/lock echo locked' x $(either 3 2)
touch over
expect 0 locked
