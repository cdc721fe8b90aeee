# With job control, SIGSTOP for `need --retry 1 timeout 600 render &` reaches the renderer, although `timeout` makes
# a group of its own, and `kill -CONT` undoes it. Control: the same without --retry.
cluster 3
start job vp run -c 'set -m
	need $1 timeout 600 sh -c "touch ready; exec /bin/sleep 600" &
	until [ -e ready ]; do sleep 0.1; done
	echo "group $!"; until [ -e done ]; do sleep 0.1; done; kill %1; wait' vsh "$(either '--retry 1' '')"
await said job group
group=$(cut -d' ' -f2 job.out)
renderer_is() { listed "any(.command == \"/bin/sleep 600\" and .state $1)"; }
await renderer_is '!= "stopped"'
for _ in 1 2; do
	vp kill -s STOP -- "-$group"
	within 5 renderer_is '== "stopped"' || fail "the renderer runs on after SIGSTOP"
	within 5 listed "any(.pid == $group and .state == \"stopped\")" || fail "the group's leader runs on after SIGSTOP"
	vp kill -s CONT -- "-$group"
	within 5 listed 'all(.state != "stopped")' || fail "something stays stopped after SIGCONT"
done
touch done
finish job 10
[ "$status" = 0 ] || fail "$seen"
