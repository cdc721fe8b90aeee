# `need --retry` takes its attempt with it when it is killed, also one that has changed its own signal for a parent's death.
# Control: the attempt does not.
cluster 3
for options in '--pdeathsig clear' '--pdeathsig USR1 env --ignore-signal=USR1'; do
	rm -f begun
	try job 20 vp run -c "need --retry 1 setpriv $(either "$options" '') sh -c ': >begun; exec sleep 1000' &
		until [ -e begun ]; do sleep 0.1; done; kill -KILL \$!; wait"
	[ "$status" = 0 ] || fail "$options: $seen"
done
