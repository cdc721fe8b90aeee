# A signal that a script traps runs its trap, though it comes during another trap that goes on to exit. The control is dash.
cluster 3
cat >shot <<'END'
(
	trap ': >busy; sleep 1; echo tidy; exit 3' HUP
	trap 'echo saved' TERM
	: >ready
	while :; do sleep 0.1; done
) &
until [ -e ready ]; do sleep 0.1; done
kill -HUP $!
until [ -e busy ]; do sleep 0.1; done
kill -TERM $! || exit
wait $!
echo $?
END
try shot 20 $(either 'vp run' dash) ./shot
[[ $status = 0 && $output =~ ^(saved\ tidy|tidy\ saved)\ 3$ ]] || fail "$seen"
