# Ctrl-C is pressed on a workstation just as the node that serves it falls silent. The workers on the other machines stop within 1 s.
# That node is also the job's model, which is asked about each new path on a machine's own disk, as /mnt is here. It is not asked about a file server's.
plan='--uncompared /mnt/stopped' machines 6
workstation
VP_NODE=6 wide_shot 6 9
trigger unplug 6
ctrl_c
finish shot 30
[ "$status" != none ] || fail "$seen"
stopped_within 1000 6 1 2 3 4 5
