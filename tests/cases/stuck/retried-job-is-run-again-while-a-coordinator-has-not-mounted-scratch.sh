# One of etcd's machines starts its daemon before `scratch` is mounted, and so takes no work. An artist's `--retry` job then loses its
# script's machine, which is another. It is run again on the sound machines. Control: that machine has its mount.
machines 5
n=$(on 1 env -C /run/farm/198.18.0.1/private etcdctl --cacert etcd.crt --cert etcd.crt --key etcd.key \
	--endpoints https://198.18.0.1:7400 endpoint status --cluster -w json |
	jq -r '.[] | select(.Status.header.member_id == .Status.leader).Endpoint[17:18]')
on "$n" vp cluster kill "$n"
trigger on "$n" mount -t tmpfs -o mode=755 tmpfs scratch
on "$n" vp cluster up
await all_up 5
await are_seated
sleep 3
job=$(on 5 victim vp run --detach --retry 3 --output log \
	-c '[ $VP_ATTEMPT != 1 ] || { migrate 5; : >begun; sleep 1000; }; echo rendered')
await test -e begun
on 5 vp cluster kill 5
try wait 30 on 4 vp wait "$job"
[ "$status $(cat log)" = "0 rendered" ] || fail "vp wait gave $status: $(head -n 1 wait.err)"
