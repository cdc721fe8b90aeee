# Shells and a real program print until their reader, which is `head`, has gone. How each ended is said on stderr.
hello
for k in 1 2 3 4; do
	{
		[ $k != 4 ] || exec bash -c 'while echo "= filler line"; do /bin/sleep 0.1; done; exit 9'
		while echo "= filler line"; do sleep 0.1; done
		exit 9
	} &
	children="$children $!"
done
for child in $children; do
	wait "$child"
	echo "writer: $WAIT_REASON" >&2
done
