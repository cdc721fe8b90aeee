# A farm rents GPU machines under an expected tag. One has joined, worked and left, and another rented machine, with no GPU, has its number now.
# The daemon through which shots are submitted is restarted. A GPU frame still waits, so that the autoscaler sees it. Control: nobody has taken the number.
plan='--transient 4 --tag 4=cloud --devices 4=gpu:1' machines 4
on 1 vp tag --expect cloud
on 1 vp run need -t cloud -r gpu=1 true
on 4 vp cluster stop 4 >/dev/null
await eval 'on 1 vp nodes --json | jq -e "length == 3" >/dev/null'
sed -i '/^devices/d; /^tags/d; s/^machine = .*/machine = "spot-1"/; s/^node = 4/node = "auto"/' /run/farm/198.18.0.4/private/node-4.toml
trigger start spot on 4 sh -c 'exec vpd --config "$VP_CLUSTER/private/node-4.toml"'
trigger await all_up 4
on 1 vp cluster restart 1 >/dev/null
start shot on 1 vp run --place here need -t cloud -r gpu=1 true
await eval 'ended shot || on 1 vp metrics | grep -q "cores_queued{tags=\"cloud\"} 1"'
finish shot 1
[ "$status" = none ] || fail "$seen"
