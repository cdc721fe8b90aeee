# A server listens at a UNIX socket, and callers come to it from other nodes. One program has a TCP connection to itself,
# and a shell goes from node to node. USR2 ends those that stay.
trap '' USR2
hello
{ be server; roam; become serve; } &
{ be talker; roam; become talk; } &
{
	be walker
	hello
	for k in 1 2 3 4 5 6 7 8 9 10; do
		draw "$NODES"
		from=$(whereami)
		migrate $((drawn + 1)) 2>/dev/null
		say walked $? $((drawn + 1)) "$from" "$(whereami)"
		sleep 0.4
	done
	leave 0
} &
k=0
while [ ! -e "$WORK/socket" ] && [ $((k += 1)) -le 20 ]; do sleep 0.2; done
for k in 1 2 3; do { be "caller$k"; roam; sleep $k; become call; } & done
collect
leave 0
