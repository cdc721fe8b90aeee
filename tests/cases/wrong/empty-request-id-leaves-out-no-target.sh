# `vp kill --request-id=$ID A B`, with ID unset, is refused or signals both. It does not succeed and leave A running.
cluster 1
first=$(vp run --detach sleep 600)
second=$(vp run --detach sleep 600)
try kill 10 vp kill --request-id="$(either '' mine)" "$first" "$second"
if control || [ "$status" != 2 ]; then
	expect 0 ''
	within 3 listed 'length == 0' || fail "$seen, and $first runs on"
fi
