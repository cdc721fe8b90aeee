# A stopped client has not vanished. Its job lives on, also when a firewall resets the client's connections meanwhile.
# Control: the client is not stopped.
machines 3
workstation
start job on 9 vp run -c 'echo started; until [ -e go ]; do sleep 0.2; done; echo finished'
await said job started
client=$(pgrep -f '^vp run -c echo started')
set +m
trigger kill -STOP "$client"
on 9 ss -Kt state established >/dev/null
sleep 5
kill -CONT "$client"
touch go
finish job 20
expect 0 "started finished"
