# A job reserves room for its picture with `fallocate /dev/stdout`, and its node fails once it has written. The picture has only the next attempt's bytes.
# Control: it reserves no room.
cluster 4
start job sh -c 'exec "$@" >picture' sh vp run --retry 1 -c "$(either 'fallocate -l 20 /dev/stdout' :)"'
	echo $VP_ATTEMPT; [ $VP_ATTEMPT != 1 ] || { whereami >node; sleep 100; }'
await test -s node
vp cluster kill "$(cat node)"
finish job 15
[[ $status = 0 && $(tr -d '\0\n' <picture) = 2 ]] || fail "the picture has '$(tr -d '\0\n' <picture)', and $seen"
