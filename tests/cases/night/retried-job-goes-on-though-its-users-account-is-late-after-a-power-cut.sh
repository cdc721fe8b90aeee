# After a power cut the farm is back a few seconds before the server of its accounts, so for that long no machine knows the artist.
# Her shot with --detach --retry goes on by itself all the same. Control: the accounts are there from the start.
cp /etc/passwd local-accounts
all_accounts() { cat local-accounts - <<<'artist:x:61102:61102::/mnt:/bin/sh' >accounts; }
all_accounts
mount --bind accounts /etc/passwd
cluster 3
job=$(victim vp run --detach --retry 2 --output log -c '[ "$VP_ATTEMPT" != 1 ] || { touch begun; sleep 100; }; echo rendered')
await test -e begun
sleep 1
vp cluster down --keep
trigger cp local-accounts accounts
vp cluster up >/dev/null
sleep 5
all_accounts
try end 40 vp wait "$job"
[ "$status: $(cat log)" = "0: rendered" ] || fail "vp wait gave $status: $(grep -m 1 "run again" end.err)"
