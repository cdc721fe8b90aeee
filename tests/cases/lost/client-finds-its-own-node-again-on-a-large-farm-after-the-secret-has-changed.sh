# A drain has once sent a shot's client from its own machine's node to another. A machine of ten nodes is retired, and so the secret is changed.
# Then that other node is drained and stopped. The client goes back to its own machine's node.
# Time limit: 150 s
ip link add name switch up type bridge
vp cluster plan /run/farm 198.18.0.{1..5} --nodes-each 10 >/dev/null
rm /run/farm/198.18.0.5/private/node-{42..50}.toml
for n in 1 2 3 4 5; do machine $n; done
for n in 1 2 3 4 5; do start up$n on $n vp cluster up; done
for n in 1 2 3 4 5; do finish up$n 40; [ "$status" = 0 ] || fail "set-up: $seen"; done
await all_up 41
start shot on 5 vp run --place here -c 'echo started; until [ -e go ]; do sleep 0.2; done; echo done'
await said shot started
on 1 vp drain 198.18.0.4
on 1 vp drain 41; on 1 vp undrain 41
on 4 vp cluster stop 31-40
unplug 4
await eval "on 1 vp nodes --json | jq -e 'map(select(.state == \"down\")) | length == 10' >/dev/null"
control || for step in 1 2 3; do
	await on 1 vp cluster rekey /run/farm/198.18.0.1/private >/dev/null
	for n in 2 3 5; do cp /run/farm/198.18.0.1/private/{credentials,etcd.crt,etcd.key} /run/farm/198.18.0.$n/private; done
	for n in 1 2 3 5; do on $n vp cluster reload; done
	for n in 1 2 3; do on $n vp cluster restart etcd$n; done
done
other=$(on 1 vp jobs --json | jq '.[0].client')
try drain 30 on 1 vp drain "$other"
[ "$status" = 0 ] || fail "set-up: $seen"
on $(((other - 1) / 10 + 1)) vp cluster stop "$other"
within 3 ended shot || true
touch go
finish shot 30
expect 0 "started done"
