# The same from a workstation whose ticket is revoked while it is connected.
machines 5
machine 9
on 1 victim vp cluster ticket /mnt/ticket >/dev/null
start shot on 9 env VP_TICKET=/mnt/ticket VP_NODE=5 victim vp run --place here -c 'migrate 4 && echo started && until [ -e go ]; do sleep 0.2; done; echo done'
await said shot started
trigger on 1 vp cluster revoke 61102
try drain 30 on 1 vp drain 5
[ "$status" = 0 ] || fail "set-up: $seen"
on 5 vp cluster stop 5
within 3 ended shot || true
on 5 vp cluster restart 5
touch go
finish shot 20
[ "$status" = 0 ] || { cat shot.err >&2; seen+="; the job: $(on 1 vp jobs --json | jq -c '.[] | [.state, .status, .reason]')"; }
expect 0 "started done"
