# "Status 0 means that stopping the node harms no job." While etcd is stalled, `vp undrain` of a drained node gives 75. The operator
# decides to switch it off after all, and `vp drain` gives 0. No frame starts there afterwards. Control: there is no `vp undrain`.
vp cluster up --nodes 4 --cores 1 >/dev/null
node=$(vp nodes --json | jq 'map(select(.role == "worker"))[0].node')
vp drain "$node"
vp run --detach -c 'for f in 1 2 3 4; do need flock lock$f sh -c "touch begun$f; sleep 1000" & done; wait' >/dev/null
have_begun() { [ "$(find . -maxdepth 1 -name 'begun?' | wc -l)" = "$1" ]; }
await have_begun 3
vp cluster pause etcd1,etcd2,etcd3
trigger try undrain 10 vp undrain --timeout 1 "$node"
try drain 10 vp drain --timeout 2 "$node"
vp cluster resume etcd1,etcd2,etcd3
if [ "$status" = 0 ] && within 6 have_begun 4; then
	fail "vp drain gave 0, and then node $node took a frame: it has $(vp nodes --json | jq ".[] | select(.node == $node).processes") processes"
fi
