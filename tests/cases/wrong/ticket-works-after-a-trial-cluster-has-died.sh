# An artist once tried a local cluster on her workstation, whose daemons were then killed, as at a power cut. With the farm's
# VP_TICKET she can still use the farm. The control takes the local cluster down in good order.
machines 3
workstation
trial() { on 9 env -u VP_TICKET VP_CLUSTER=/tmp/trial vp cluster "$@" >/dev/null; }
trial up --nodes 1
if control; then trial down; else trial kill 1; fi
try job 40 on 9 env VP_CLUSTER=/tmp/trial vp run echo rendered
expect 0 rendered
