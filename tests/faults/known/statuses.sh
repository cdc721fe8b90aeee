for i in $(seq 60); do
	{ sleep "0.$((i % 9))"; exit "$i"; } &
	pids="$pids $!"
done
for pid in $pids; do wait "$pid"; sum=$((sum + $?)); done
echo "$sum"
