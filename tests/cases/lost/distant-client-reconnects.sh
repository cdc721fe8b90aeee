# A workstation on another continent, with round trips of 300 ms, reconnects when its node dies. Control: round trips of 20 ms.
machines 4
workstation
far_away "$(either 150 10)"
start job on 9 env VP_NODE=4 vp run -c 'migrate 1; echo started; until [ -e go ]; do sleep 0.2; done; echo finished'
await said job started
on 4 vp cluster kill 4
touch go
finish job 20
expect 0 "started finished"
