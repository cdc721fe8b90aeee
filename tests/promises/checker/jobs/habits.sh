# habits.sh HABIT...: frames each open one log by its name, and append to it in their own way. See `append` in witness.c.
hello
k=0
for habit; do
	k=$((k + 1))
	{
		be "w$k"
		[ "$habit" = shell ] || become append "$habit" 30
		hello
		k=0
		while [ $((k += 1)) -le 30 ]; do
			echo "$me $k" >>"$WORK/log" || { say failed $k; leave 9; }
			say wrote $k
			sleep 0.12
		done
		leave 0
	} &
done
collect
leave 0
