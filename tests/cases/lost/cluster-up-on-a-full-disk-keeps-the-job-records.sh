# A cluster was stopped with `down --keep`. The disk is full when it is started with more nodes, so that fails, twice.
# Once there is room it starts, and still has its jobs' statuses.
cluster 2
job=$(vp run --detach --output /dev/null -c 'exit 7')
try waiter 10 vp wait "$job"; expect 7 ""
vp cluster down --keep
control || for i in 1 2; do
	try full 20 sh -c "trap '' XFSZ; ulimit -f 0; exec vp cluster up --nodes 3"
	[ "$status" = 1 ] || fail "set-up: $seen"
done
cluster 3
try waiter 10 vp wait "$job"; expect 7 ""
