# An artist's ticket is from when the farm had one machine. Two have been added since, and her shot runs on one of those. Then the first
# daemon dies. "If the client's node dies, the client reconnects to another". In the control the ticket is fetched after the nodes were added.
ip link add name switch up type bridge
vp cluster plan /run/farm 198.18.0.1 >/dev/null
sed -i /^single_machine/d /run/farm/*/private/node-1.toml # It is meant to grow.
for n in 1 2 3; do machine $n; done
on 1 vp cluster up
trigger workstation
for n in 2 3; do
	mkdir -p /run/farm/198.18.0.$n
	cp /run/farm/198.18.0.1/private/{credentials,etcd.crt,etcd.key} /run/farm/198.18.0.$n
	sed -e "s/^node = 1/node = $n/; s/^folder.*/folder = \".\"/; /^address\|^machine/s/198.18.0.1/198.18.0.$n/" \
		/run/farm/198.18.0.1/private/node-1.toml >/run/farm/198.18.0.$n/vpd.toml
	start vpd$n on $n vpd --config /run/farm/198.18.0.$n/vpd.toml
done
await all_up 3
await are_seated
! control || workstation
start shot on 9 env VP_NODE=1 vp run --place here -c 'migrate 2 && echo moved; until [ -e go ]; do sleep 0.2; done; echo done'
await said shot moved
on 1 vp cluster kill 1
is_down() { on 2 vp nodes --json | jq -e '.[0].state == "down"' >/dev/null; }
await is_down
touch go
finish shot 15
expect 0 "moved done"
