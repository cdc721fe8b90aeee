# Subshells on three machines have one log open. The one that opened it and the first that got it are lost together. The third
# appends its line all the same. Control: nothing fails.
machines 7
set -- $(on 1 vp nodes --json | jq '.[] | select(.node > 1 and .role != "coordinator").node')
cat >shot <<'END'
wait_for() { until [ -e $1 ]; do sleep 0.05; done; }
(
	migrate $1; exec 3>>log
	(migrate $2; echo first >&3; : >deputy; wait_for written) &
	wait_for deputy
	(migrate 1; : >ready; wait_for killed; echo second >&3; : >written) &
	wait
) &
wait_for written
END
start shot on 1 vp run --place here shot "$1" "$2"
await test -e ready
for n in "$1" "$2"; do daemons+=("$(on "$n" vp cluster status --json | jq ".[] | select(.node == $n).pid")"); done
trigger kill -STOP "${daemons[@]}"
trigger kill -KILL "${daemons[@]}"
touch killed
finish shot 40
[ "$(xargs <log)" = "first second" ] || fail "the log has '$(xargs <log)'; $seen"
