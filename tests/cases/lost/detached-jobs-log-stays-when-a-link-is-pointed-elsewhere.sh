# A detached job is started in current -> v1 with `--output log`, and the link is then pointed at v2.
# `vp logs` still shows v1/log, and a second attempt leaves v2/log alone.
cluster 5
mkdir v1 v2
ln -s v1 current
echo "the log of v2" >v2/log
job=$(cd current && VP_NODE=1 vp run --detach --place here --retry 1 --output log -c '
	[ $VP_ATTEMPT = 2 ] || { migrate 4; echo first; sleep 100; }; echo second')
await grep -qs first v1/log
trigger ln -sfn v2 current
vp cluster kill 4
try wait 20 vp wait "$job"
expect 0 ""
[ "$(cat v2/log)" = "the log of v2" ] || fail "v2/log is now '$(paste -sd' ' v2/log)'"
try logs 10 vp logs "$job"
expect 0 "first second"
