# A shot that appends to a file is killed, and run again. The first run's lines stay, under `vp run --retry` as on plain Linux,
# which is the control.
echo 'echo one; [ -e begun ] || { "$@"; echo $$ >begun; exec sleep 100; }; echo two' >shot
if control; then
	start job sh -c '{ dash shot || dash shot; } >>all && cat all'
	await test -s begun
	kill -s KILL "$(cat begun)"
else
	cluster 6
	start job env VP_NODE=1 sh -c 'vp run --retry 1 shot migrate 5 >>all && cat all'
	await test -s begun
	vp cluster kill 5 >/dev/null
fi
finish job 25
expect 0 'one one two'
