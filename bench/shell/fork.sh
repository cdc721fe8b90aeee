i=0
while [ $((i += 1)) -le "$1" ]; do
	(exit 3) &
	wait $!
done
echo "$?"
