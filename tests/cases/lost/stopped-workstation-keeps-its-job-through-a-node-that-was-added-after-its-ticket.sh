# An artist's ticket is from when the farm had one machine. Her `vp run` is stopped by SIGSTOP, and the first daemon dies.
# The client's standby keeps the job, which runs on a node that was added since. In the control the ticket is fetched after the nodes were added.
# Time limit: 120 s
ip link add name switch up type bridge
vp cluster plan /run/farm 198.18.0.1 >/dev/null
sed -i /^single_machine/d /run/farm/*/private/node-1.toml # It is meant to grow.
sed -i '1i client_timeout = 20' /run/farm/198.18.0.1/private/node-1.toml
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
has_standby_at_a_later_node() { on 9 ss -Htnp state established 'dst 198.18.0.2 or dst 198.18.0.3' | grep -q vp-standby; }
within 20 has_standby_at_a_later_node || true
signal STOP shot
on 1 vp cluster kill 1
is_down() { on 2 vp nodes --json | jq -e '.[0].state == "down"' >/dev/null; }
await is_down
within 35 eval 'on 2 vp ps --json | jq -e "length == 0" >/dev/null' || true
signal CONT shot
touch go
finish shot 15
expect 0 "moved done"
