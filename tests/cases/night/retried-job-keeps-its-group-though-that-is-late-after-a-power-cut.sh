# After a power cut the farm is back a few seconds before the server that has the shows' groups. An artist's shot with --detach --retry,
# in her show's account, goes on by itself all the same. Control: the groups are there from the start.
cat /etc/passwd - <<<'artist:x:61102:61102::/mnt:/bin/sh' >accounts
cp /etc/group local-groups
all_groups() { cat local-groups - <<<'dragon:x:7000:artist' >groups; }
all_groups
mount --bind accounts /etc/passwd
mount --bind groups /etc/group
cluster 3
vp share dragon 50 --group dragon
job=$(setpriv --reuid 61102 --regid 61102 --init-groups vp run --detach --retry 2 --account dragon --output log \
	-c '[ "$VP_ATTEMPT" != 1 ] || { touch begun; sleep 100; }; id -G')
await test -e begun
vp cluster down --keep
trigger cp local-groups groups
vp cluster up >/dev/null
sleep 5
all_groups
try end 40 vp wait "$job"
[ "$status: $(cat log)" = "0: 61102 7000" ] || fail "vp wait gave $status: $(grep -m 1 "run again" end.err)"
