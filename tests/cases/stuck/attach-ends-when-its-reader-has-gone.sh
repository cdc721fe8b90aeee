# `vp attach JOB | grep -m1 ready` returns once grep has ended, for a detached job that goes on writing. Control: `vp logs -f`.
cluster 1
job=$(vp run --detach -c 'while :; do echo ready; sleep 0.1; done')
try watch 8 sh -c "vp $(either attach 'logs -f') $job | grep -m1 ready"
expect 0 ready
