# One machine cannot find the scratch folder. It runs no frame with a /tmp of its own, and `vp nodes` says why. Control: it can.
machines 4
trigger sed -i 's,/mnt/scratch,/mnt/missing,' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4 >/dev/null
is_listed() { on 1 vp nodes --json | jq -e ".[3] | .state == \"up\" and (.why | test(\"$1\"))" >/dev/null; }
within 20 is_listed "$(either 'takes no work.*scratch. is not the farm.*/mnt/scratch' '^$')" || fail "vp nodes says: $(on 1 vp nodes | tail -n 1)"
try job 20 on 1 vp run -c 'echo a >/tmp/a; for n in 1 2 3 4 5 6; do cat /tmp/a & done; wait; migrate 4 2>/dev/null || echo closed'
expect 0 "a a a a a a$(either " closed" "")"
