# A script starts more commands than a node has PIDs, and waits for none. It may be refused a fork, as on Linux, but `wait` for the first never
# gives another's status. Control: it starts a tenth as many.
# Time limit: 150 s
cluster 2
try job 120 vp run --place here -c '
	(exit 42) & first=$!
	trap "wait $first; echo \$?" EXIT
	n=0; while [ $((n += 1)) -le $1 ]; do (exit 3) & [ $((n % 100)) != 0 ] || (:); done' vsh "$(either 275000 27500)"
[[ $output = 42 && $status != none ]] || fail "$seen"
