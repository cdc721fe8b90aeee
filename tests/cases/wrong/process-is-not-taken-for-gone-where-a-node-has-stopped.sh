# On a machine whose node has been stopped, while the rest of the farm runs, `vp kill` and `vp wait` answer truly or give 75.
# Status 1 would say that the process is gone, or that the job has failed. In the control the node is killed instead.
machines 4
job=$(on 1 vp run --detach --output /dev/null -c 'migrate 2; : >ready; sleep 12')
await test -e ready
on 4 vp cluster "$(either stop kill)" 4
sleep 2
try probe 20 on 4 vp kill -s 0 "$job"
[[ $status =~ ^(0|75)$ ]] || fail "$seen"
try waiter 30 on 4 vp wait "$job"
[[ $status =~ ^(0|75)$ ]] || fail "$seen"
