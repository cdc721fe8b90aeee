trap 'ready=1' USR2
{
	trap 'count=$((count + 1))' USR1
	trap 'echo $count; exit' TERM
	kill -USR2 $$
	while :; do sleep 0.05; done
} &
until [ "$ready" ]; do sleep 0.05; done
i=0
while [ $((i += 1)) -le 600 ]; do
	kill -USR1 $!
	[ $((i % 60)) != 0 ] || sleep 0.1
done
kill $!
wait $!
