# Four children take turns, and each reads ten lines of the job's input, which has more.
exec 4<&0
hello
for k in 1 2 3 4; do
	{
		be "r$k"
		hello
		roam
		draw 2
		[ $drawn = 0 ] || { bash -c 'for n in {1..10}; do read -r || exit; done' <&4; leave $?; }
		for n in 1 2 3 4 5 6 7 8 9 10; do read -r text <&4 || leave 1; done
		sleep 0.3
		leave 0
	} &
	reap $!
done
leave 0
