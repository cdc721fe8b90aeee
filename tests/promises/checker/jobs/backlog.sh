# A stopped child is sent signals until its queue is full or has 66,000. It is moved about, continued, and says how many it had.
trap 'armed=1' USR2
hello
armed= sent=0 boss=$VPID
{
	be child
	had=0 over=
	trap 'had=$((had + 1))' USR1
	trap over=1 USR2
	hello
	kill -USR2 "$boss"
	while [ -z "$over" ]; do sleep 0.2; done 2>/dev/null
	say had $had
	leave 0
} &
child=$!
while [ -z "$armed" ] && kill -0 $child; do sleep 0.1; done 2>/dev/null
kill -STOP $child
while [ $sent != 66000 ] && kill -USR1 $child; do sent=$((sent + 1)); done 2>/dev/null
say queued $sent
for k in 1 2 3; do
	draw "$NODES"
	migrate $child $((drawn + 1)) 2>/dev/null
	sleep 0.5
done
until kill -CONT $child || [ $? != 75 ]; do sleep 0.2; done 2>/dev/null
until kill -USR2 $child || ! kill -0 $child; do sleep 0.2; done 2>/dev/null
reap $child
leave 0
