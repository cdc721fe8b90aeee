# A script that waits with pgrep for its frame does not go on while that runs, and give 0, because some node does not answer.
# Without etcd's majority that node gets no verdict. In the control only etcd stalls.
cluster 6
read -r near far _ < <(vp nodes --json | jq -r 'map(select(.role != "coordinator").node) | @tsv')
cat >shot <<'END'
(migrate "$1"; until [ -e over ]; do sleep 0.2; done) &
sh -c ': >ready; until [ -e over ]; do sleep 0.2; done; echo rendered' frame-7 &
until [ -e go ]; do sleep 0.1; done
while pgrep -f 'frame-[7]$' >/dev/null; do sleep 0.2; done
echo published
wait
END
start shot env VP_NODE="$near" vp run --place here ./shot "$far"
await test -e ready
await listed "any(.node == $far and .pid != 1)"
vp cluster pause etcd1 etcd2
sleep 5
trigger vp cluster pause "$far"
touch go
within 15 said shot published || true
trigger vp cluster resume "$far"
sleep 2
vp cluster resume etcd1 etcd2
touch over
finish shot 30
expect 0 'rendered published'
