# A farm's machines need have no accounts. Here only the head machine, where the artist logs in, has hers. It is the first coordinator, runs
# her script, and crashes. Nobody has removed her account, so her `--retry` job is run again. Control: no machine has the account.
machines 4
n=$(on 1 env -C /run/farm/198.18.0.1/private etcdctl --cacert etcd.crt --cert etcd.crt --key etcd.key \
	--endpoints https://198.18.0.1:7400 endpoint status --cluster -w json |
	jq -r '.[] | select(.Status.header.member_id == .Status.leader).Endpoint[17:18]')
cp /etc/passwd /run
echo 'artist:x:61102:61102::/:/bin/sh' >>/run/passwd
trigger on "$n" mount --bind /run/passwd /etc/passwd
sleep 3
job=$(on "$n" victim vp run --detach --retry 3 --output log \
	-c "[ \$VP_ATTEMPT != 1 ] || { migrate $n; : >begun; sleep 1000; }; echo rendered")
await test -e begun
sleep 1
on "$n" vp cluster kill "$n"
try wait 30 on 4 vp wait "$job"
[ "$status $(cat log)" = "0 rendered" ] || fail "vp wait gave $status: $(tail -n 2 wait.err | xargs -0)"
