# A workstation's link is down for 4 s, and meanwhile its node's machine aborts its connections. The client did not close them, so its job is unharmed.
# Control: nothing is aborted.
machines 3
workstation
start job on 9 env VP_NODE=3 vp run -c 'echo first; until [ -e go ]; do sleep 0.1; done; echo last'
await said job first
unplug 9
trigger on 3 ss -Kt state established dst 198.18.0.9 >/dev/null
sleep 4
heal
touch go
finish job 60
expect 0 "first last"
