# Once etcd has reached its quota (4 MiB here, 2 GiB on a farm), `vp run` says that the store is out of space. Control: the usual quota.
cluster 3
vp cluster down --keep >/dev/null
set_quota() { for config in "$VP_CLUSTER"/private/etcd?.json; do jq ".\"quota-backend-bytes\" = $1" "$config" >new && cat new >"$config"; done; }
set_quota "$(either 4194304 2147483648)"
vp cluster up >/dev/null
for _ in {1..60}; do
	STUDIO=$(openssl rand -hex 50000) MORE=$(openssl rand -hex 50000) timeout -k 1 5 vp run --detach --retry 1 -c 'sleep 1' >/dev/null || break
done
try job 45 vp run -c 'echo hello'
if control; then expect 0 hello; else [[ $status = 1 && $(<job.err) = *"out of space"* ]] || fail "$seen"; fi
# The farm goes on once the operator has made room, as docs/operations.md says.
set_quota 2147483648
for n in 1 2 3; do vp cluster restart "etcd$n" >/dev/null; done
await store alarm disarm
within 10 vp run -c true || fail "no job runs after the alarm was disarmed"
