# An artist's shot runs in the foreground on a machine of the farm. The operator revokes her tickets (her laptop is lost), and later
# drains and restarts that machine's node. "A client that is connected ... can see its own job to the end", and a drain harms no job.
machines 5
start shot on 5 victim vp run --place here -c 'migrate 4 && echo started && until [ -e go ]; do sleep 0.2; done; echo done'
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
