# An artist's login has a group that the accounts do not list for her, as pam_group or a workstation's own /etc/group gives.
# After the farm is restarted, with no account late, her shot with --detach --retry goes on at once. Control: she has no such group.
cat /etc/passwd - <<<'artist:x:61102:61102::/mnt:/bin/sh' >accounts
mount --bind accounts /etc/passwd
cluster 3
job=$(setpriv --reuid 61102 --regid 61102 "$(either --groups=44 --init-groups)" vp run --detach --retry 2 --output log \
	-c '[ "$VP_ATTEMPT" != 1 ] || { touch begun; sleep 100; }; echo rendered')
await test -e begun
sleep 1
vp cluster down --keep
vp cluster up >/dev/null
try end 20 vp wait "$job"
expect 0 ""
