# A node is drained with a reason. It stays closed, and `vp nodes` says why, after its own restart with an empty disk and after
# the whole cluster's, until `vp undrain`. Control: nothing is restarted.
vp cluster up --nodes 4 --transient 3 >/dev/null
node4() { vp nodes --json | jq -r '.[3] | "\(.state)/\(.why)"'; }
vp drain --reason 'fan "2" is bad' 4
trigger vp cluster restart --wipe 4 >/dev/null
trigger vp cluster down --keep >/dev/null
trigger vp cluster up >/dev/null
[ "$(node4)" = 'draining/fan "2" is bad' ] || fail "node 4 is $(node4)"
vp undrain 4
trigger vp cluster restart 4 >/dev/null
[ "$(node4)" = up/ ] || fail "after undrain, node 4 is $(node4)"
