# A signal that a script traps runs its trap, though it comes during another trap that then ends the script by `set -e`. The control is bash.
cluster 3
cat >shot <<'END'
(
	set -e
	trap ': >busy; sh -c "until [ -e sent ]; do sleep 0.1; done; exit 3"; echo unreached' HUP
	trap 'echo saved' TERM
	: >ready
	while :; do sleep 0.1; done
) &
until [ -e ready ]; do sleep 0.1; done
kill -HUP $!
until [ -e busy ]; do sleep 0.1; done
kill -TERM $! || exit
: >sent
wait $!
echo $?
END
try shot 20 $(either 'vp run' bash) ./shot
expect 0 "saved 3"
