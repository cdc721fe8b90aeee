# A job runs elsewhere, and its client at node 4 is on a workstation whose packets take half a second each way. A drain of that node with
# a deadline of 3 s succeeds within 5 s. Control: they take a millisecond.
machines 4
workstation
far_away "$(either 500 1)"
start job on 9 env VP_NODE=4 vp run --place here -c 'migrate 1; echo ready; until [ -e go ]; do sleep 0.1; done'
await said job ready
try drain 20 on 1 vp drain --deadline 3 --timeout 5 4
expect 0 ''
touch go
finish job 30
expect 0 ready
