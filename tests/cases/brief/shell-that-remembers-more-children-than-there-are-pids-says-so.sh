# A script starts more commands than a node has PIDs, reads `$!` for each, and waits for none until the end. The shell then has every
# status, or has ended with "Cannot fork". Control: it starts a tenth as many.
# Time limit: 300 s
cluster 2
count=$(either 275000 27500)
try job 280 vp run --place here -c '
	n=0; while [ $((n += 1)) -le $1 ]; do (exit 3) & last=$!; [ $((n % 100)) != 0 ] || (:); done
	n=0; while wait -n; [ $? = 3 ]; do n=$((n + 1)); done; echo $n' vsh "$count"
expect_or_failure "$count" 'Cannot fork: too many processes'
[ "$status" = 0 ] || grep -q 'Cannot fork' job.err || fail "$seen"
