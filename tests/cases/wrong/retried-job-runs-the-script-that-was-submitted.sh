# A submitter writes each shot's script under one name, and starts it with `vp run --detach --retry`. Each job renders
# its own shot, also in the attempt that follows a node's failure. The control loses no node.
cluster 4
export VP_NODE=1
submit() {
	cat >job.sh <<END
[ "\$VP_ATTEMPT" != 1 ] || migrate $2
: >$1.began
until [ -e go ]; do sleep 0.1; done
echo rendered $1
END
	vp run --detach --retry 1 --output "$1.log" job.sh
}
first=$(submit sh010 4)
submit sh020 2 >/dev/null
await test -e sh010.began
trigger vp cluster kill 4
touch go
try job 40 vp wait "$first"
output=$(cat sh010.log) seen="the job for sh010 gave status $status, and its log says '$output'"
expect 0 "rendered sh010"
