# The operator gives a local cluster's nodes an access list. After `down --keep`, or a reboot, the same `up` command is given again.
# The list still holds, or `up` refuses. Control: `up` is given with no option.
cluster 2
sed -i '1i allow_users = ["61102"]' "$VP_CLUSTER"/private/node-?.toml
vp cluster reload
await sh -c '! attacker vp run -c : 2>/dev/null'
vp cluster down --keep
try up 30 vp cluster up $(either "--nodes 2" "")
[ "$status" = 0 ] || vp cluster up >/dev/null
try job 10 attacker vp run -c 'echo ran'
expect 1 ""
# Nor does the list go when the options are new.
vp cluster down --keep
try up 30 vp cluster up $(either "--nodes 3" "")
[ "$status" = 0 ] || vp cluster up >/dev/null
try job 10 attacker vp run -c 'echo ran'
expect 1 ""
