while read -r n; do
	sum=$((sum + n))
	[ $((n % 500)) != 0 ] || sleep 0.1
done
echo "$sum"
