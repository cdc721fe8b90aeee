# A workstation with round trips of 400 ms keeps its job when all its connections are reset. Control: round trips of 20 ms.
machines 3
workstation
far_away "$(either 200 10)"
start job on 9 vp run -c 'echo started; until [ -e go ]; do sleep 0.2; done; echo finished'
await said job started
connections() { on 9 ss -Htn state established | awk '{ print $3 }' | sort; }
on 9 ss -Kt state established >/dev/null
is_back() { [ -n "$(connections)" ]; }
await is_back
sleep 2 # Longer than a node waits for a client that is near.
touch go
finish job 30
expect 0 "started finished"
