# Subshells on three nodes have one list open. The one that opened it and the first that got it are lost together. The third
# reads the next line all the same. Control: nothing fails.
cluster 7
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
seq 3 >list
cat >shot <<'END'
wait_for() { until [ -e $1 ]; do sleep 0.05; done; }
(
	migrate $1; exec 3<list
	(migrate $2; read -r line <&3; : >deputy; wait_for over) &
	wait_for deputy
	(migrate $3; : >ready; wait_for killed; (read -r line <&3; echo "$line"); : >over) &
	wait
) &
wait_for over
END
start shot env VP_NODE="$3" vp run --place here shot "$@"
await test -e ready
trigger vp cluster kill "$1" "$2"
touch killed
finish shot 40
expect 0 2
