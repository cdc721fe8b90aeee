# A job reserves room with `fallocate /dev/stdout`, and somebody else appends a line to that file. The line is still there when the job has ended.
# If the file cannot be cut back, the job says so, and is not run again.
# Control: no node fails.
cluster 4
start job sh -c 'exec "$@" >picture' sh vp run --retry 1 -c 'fallocate -l 1M /dev/stdout
	echo $VP_ATTEMPT; whereami >node; until [ -e go ]; do sleep 0.1; done'
await test -s node
echo kept >>picture
trigger vp cluster kill "$(cat node)"
touch go
finish job 15
[[ $(tail -c 5 picture) == kept ]] || fail "the picture has '$(tr -d '\0\n' <picture)', and $seen"
expect_or_failure '' 'not run again.*cannot be cut back'
