# A detached job has been run again under an ID that its user was never given. `vp kill --job` with the first ID ends it, as
# `vp wait` waits for it. Control: no node fails.
cluster 6
export VP_NODE=1
job=$(vp run --detach --retry 3 --output log -c '[ $VP_ATTEMPT != 1 ] || migrate 5; echo "attempt $VP_ATTEMPT"; sleep 1000')
await grep -q "attempt 1" log
trigger vp cluster kill 5
await grep -q "attempt $(either 2 1)" log
try kill 20 vp kill --job "$job"
expect 0 ''
try end 10 vp wait "$job"
expect 143 ''
