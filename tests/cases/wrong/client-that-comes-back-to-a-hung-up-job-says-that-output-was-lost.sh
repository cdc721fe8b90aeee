# A client's connections are reset just as its link goes down, so its node takes it to have exited and hangs the job up.
# The job ignores that and ends well, but what it printed meanwhile went nowhere. Control: nothing is reset.
machines 4
workstation
start job on 9 env VP_NODE=4 vp run --grace 60 --place here -c 'trap "" HUP; echo first; until [ -e go ]; do sleep 0.1; done; echo last'
await said job first
sleep 1
drop iifname port9 'tcp flags syn' # So that the resets arrive, and no new connection.
trigger on 9 ss -Kt state established >/dev/null
unplug 9
touch go
sleep 8
heal
finish job 60
expect_or_failure "first last" 'hung up, and its later output lost'
