# A service submits shots with a group that its unit gives it, and that the accounts have never listed for its user. Only that group may write
# the pictures' folder. The shot's node fails. Nobody has taken the group away, so the next attempt writes its picture.
# Control: the accounts list the group.
cat /etc/passwd - <<<'pipeline:x:61102:61102::/mnt:/bin/sh' >accounts
cat /etc/group - <<<"show:x:61200:$(either '' pipeline)" >groups
mount --bind accounts /etc/passwd
mount --bind groups /etc/group
install -d -m770 -g61200 out
cluster 4
job=$(setpriv --reuid 61102 --regid 61102 --groups 61200 vp run --detach --retry 1 --output log \
	-c '[ "$VP_ATTEMPT" != 1 ] || { whereami >out/node; sleep 100; }; echo rendered >out/picture')
await test -s out/node
sleep 1
vp cluster kill "$(cat out/node)"
try end 20 vp wait "$job"
[[ $status = 0 && -s out/picture ]] || fail "the log has '$(cat log)', and $seen"
