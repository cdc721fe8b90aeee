# The farm's one GPU machine reboots, and its daemon starts on the bare mount point of `scratch`, which is mounted a few seconds later.
# Frames that ask for it meanwhile wait, as they do while it is down. Control: the machine is simply down for that time.
plan='--tag 4=gpu' machines 4
mkdir export
on 4 vp cluster kill 4
node4() { on 1 vp nodes --json | jq -e ".[3] | $1" >/dev/null; }
await node4 '.state == "down"'
on 4 sh -ec 'mount --bind scratch export; mount -t tmpfs tmpfs scratch'
trigger on 4 vp cluster restart 4
trigger await node4 '.state == "up"'
start job on 1 vp run -c 'for f in 1 2 3; do need --retry 2 -t gpu echo rendered & done; wait'
sleep 2
on 4 mount --bind export scratch
if control; then on 4 vp cluster restart 4; fi
finish job 30
expect 0 "rendered rendered rendered"
