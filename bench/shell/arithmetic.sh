i=0 hash=0
while [ "$i" -lt 1000000 ]; do
	hash=$(((hash * 31 + $i) % 1000003))
	i=$((i + 1))
done
echo "$hash"
