# A job's directory is removed while it runs, and then its node fails. No file server is missing, so the job ends, and `vp wait`
# returns. Control: the directory stays.
cluster 4
mkdir shot
job=$(env -C shot vp run --detach --retry 1 --output /mnt/log -c 'echo began; [ $VP_ATTEMPT = 2 ] || { sleep 100 & wait; }')
await grep -q began log
trigger rmdir shot
vp cluster kill "$(vp ps --json --pid "$job" | jq '.[0].node')"
try wait 25 vp wait "$job"
[ "$status" != none ] || fail "$seen"
