count() {
	i=0
	while [ $((i += 1)) -le 3000 ]; do
		echo "$i"
		[ $((i % 300)) != 0 ] || sleep 0.1
	done
}
{ count & count & wait; } | { while read -r n; do sum=$((sum + n)); done; echo "$sum"; }
