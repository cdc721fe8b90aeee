# With etcd stalled, `vp kill` of a job that has --retry must answer: 0, or 75 if it cannot call off the next attempt, as `vp limit` does
# after 20 s. It must not wait in silence for as long as the outage lasts. Control: the job has no --retry.
cluster 3
job=$(vp run --detach $(either '--retry 1' '') -c 'touch begun; sleep 600')
await test -e begun
vp cluster pause etcd1-3
try kill 65 vp kill --job "$job"
[[ $status = 0 || $status = 75 ]] || fail "$seen"
