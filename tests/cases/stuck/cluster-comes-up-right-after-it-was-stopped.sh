# A script shuts a machine's nodes down and starts them again: `vp cluster stop`, then `vp cluster up`. Both give 0, and the nodes run.
# Control: it waits in between.
cluster 4
vp cluster stop 1-4
if control; then sleep 8; fi
try up 40 vp cluster up
sleep 8
running=$(vp cluster status --json | jq 'map(select(.node and .pid)) | length')
[ "$status $running" = "0 4" ] || fail "$running nodes of 4 run, and $seen"
