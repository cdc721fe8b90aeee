# A node whose frame is done and recorded falls silent as the job ends, and its verdict takes over 30 s: here by the lease, or else by an
# outage of etcd. Once the verdict has come, `vp frames` and `vp usage` succeed, as they do under the control's ordinary lease.
# Time limit: 120 s.
vp cluster up --nodes 5 $(for n in 1 2 3 4 5; do echo --tag "$n=n$n"; done) $(either '--lease-ms 30000' '') >/dev/null
has_two_workers() { vp nodes --json | jq -e 'map(select(.role == "worker")) | length == 2' >/dev/null; }
await has_two_workers
read -r home host < <(vp nodes --json | jq -r 'map(select(.role == "worker").node) | join(" ")')
export VP_NODE=$home
job=$(vp run --detach --place here -c "need -t n$host true >/dev/null 2>&1; : >rendered; until [ -e go ]; do sleep 0.1; done")
await test -e rendered
sleep 2

vp cluster pause "$host"
touch go
vp wait "$job"
is_down() { vp nodes --json | jq -e ".[] | select(.node == $host).state == \"down\"" >/dev/null; }
within 50 is_down || fail "set-up: no verdict"
vp cluster resume "$host"

try frames 20 vp frames --json "$job"
[[ $status = 0 && $(jq -c 'map(.state)' frames.out) = '["done"]' ]] || fail "vp frames gave $status: $(cat frames.err)"
try usage 20 vp usage
[ "$status" = 0 ] || fail "$seen"
