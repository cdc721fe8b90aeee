# A machine of a running farm is brought back with `vp cluster up`. Its node joins, and takes a frame. But a firewall keeps its etcd member
# from the others, so `up` gives up after a while. That may fail, but harms no job.
machines 3
on 1 vp drain 3
on 3 vp cluster down --keep
trigger drop oifname port3 tcp dport 7401
trigger drop iifname port3 tcp dport 7401
start up on 3 vp cluster up --timeout 10
await all_up 3
start shot on 1 vp run --place here -c 'until migrate 3; do sleep 0.1; done; echo started; until [ -e go ]; do sleep 0.2; done; echo done'
await said shot started
finish up 40
cat up.err >&2
touch go
finish shot 20
expect 0 "started done"
