# shellcheck shell=bash disable=SC2154
# The manual's other recipes, on the farm that has just been upgraded. One shot renders throughout, and no finished frame runs twice.
rm runs upgraded
echo 'until [ -e upgraded ]; do sleep 0.1; done' >hold
shot=$(on 1 env HOLD='sh hold' vp run --detach --retry 3 --name nightly ./shot e f long)
has_begun_long() { [ "$(grep -c ^long runs)" = "$1" ]; }
await has_begun_long 1
on 1 victim vp cluster ticket /mnt/ticket >/dev/null

for _ in 1 2 3; do
	within 30 on 1 vp cluster rekey /run/farm/198.18.0.1/private >/dev/null || fail "rekey does not go on"
	files=$(step SECURITY.md 'Changing the secret' 2 | quoted 1,3)
	for n in 2 3; do for file in $files; do cp "/run/farm/198.18.0.1/private/$file" "/run/farm/198.18.0.$n/private"; done; done
	as_printed '1 2 3' "$(step SECURITY.md 'Changing the secret' 3 | quoted 1)"
	for n in 1 2 3; do as_printed $n "$(step SECURITY.md 'Changing the secret' 3 | quoted 2)"; done
done
try old_ticket 20 on 1 env VP_CLUSTER=/none VP_TICKET=/mnt/ticket victim vp run true
[[ $status != 0 && $seen = *"this ticket"* ]] || fail "after the change of the secret, $seen"

as_printed 2 "$(block operations.md 'Replace an etcd member' 1)"
has_vote() { on 2 env -C /run/farm/198.18.0.2/private etcdctl --endpoints https://198.18.0.2:7400 --cacert etcd.crt --cert etcd.crt --key etcd.key put probe 1 &>/dev/null; }
within 60 has_vote || fail "the member has not been replaced"
has_begun_long 1 || fail "a frame has been harmed: $(xargs <runs)"

for n in 1 2 3; do on $n vp cluster kill $n etcd$n; done
as_printed '1 2 3' 'systemctl start vproc-etcd; systemctl start vpd'
within 90 has_begun_long 2 || fail "the shot has not gone on after a power cut"

as_printed 1 "$(block operations.md 'Back up and restore etcd' 1)"
touch upgraded
try shot 60 on 1 vp wait "$shot"
expect 0 ""
await compgen -G "scratch/*/$(on 1 vp jobs --json | jq 'map(select(.name == "nightly")) | max_by(.started).job')/*.end" >/dev/null
as_printed '1 2 3' 'systemctl stop vpd'
as_printed '1 2 3' 'systemctl stop vproc-etcd'
as_printed '1 2 3' "$(block operations.md 'Back up and restore etcd' 2)"
as_printed '1 2 3' 'systemctl start vpd'
within 60 all_up 3 || fail "the restored farm has not started"
try shot 60 on 1 vp wait "$shot"
expect 0 ""
try runs 5 cat runs
expect 0 "e:0 f:0 long:0 long:0"
