# A script starts more commands than a node has PIDs, reads `$!` for each, and waits for none until the end. The shell then has every
# status. Control: it starts a tenth as many.
# Time limit: 300 s
cluster 2
count=$(either 1100000 110000)
try job 280 vp run --place here -c '
	n=0; while [ $((n += 1)) -le $1 ]; do (exit 3) & last=$!; [ $((n % 100)) != 0 ] || (:); done
	n=0; while wait -n; [ $? = 3 ]; do n=$((n + 1)); done; echo $n' vsh "$count"
expect 0 "$count"
