# `vp run --retry 1` and its script's node die together, as when the machine that has both loses power. Nothing of the job is
# left, so `vp wait` soon gives its status. The control has no --retry.
cluster 4
start job env VP_NODE=4 vp run --place here $(either '--retry 1' '') -c 'echo $$; while :; do sleep 0.2; done'
await said job .
sleep 1
vp cluster pause 4
signal KILL job
vp cluster kill 4
try waiter 40 env VP_NODE=1 vp wait "$(cat job.out)"
expect 137 ""
