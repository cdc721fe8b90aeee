# With job control, `kill -KILL %1` ends all of `need --retry 1 timeout 600 render &`, although `timeout` makes a group
# of its own. Control: the same without --retry.
cluster 3
try job 15 vp run -c 'set -m
	need $1 timeout 600 sh -c "touch ready; exec sleep 600" &
	until [ -e ready ]; do sleep 0.1; done
	kill -KILL %1 || exit
	wait $! 2>/dev/null; echo "status $?"; exit 0' vsh "$(either '--retry 1' '')"
expect 0 'status 137'
