# tally.sh [FILE]: many short needs, which succeed or fail. With FILE, they go on for as long as $WORK has it.
hello
round=0
while [ $((round += 1)) -le 6 ] || { [ $# = 1 ] && [ -e "$WORK/$1" ]; }; do
	for k in 1 2 3 4; do
		draw 2
		need -c 1 sh -c "sleep 0.$k; exit $drawn" &
	done
	collect
done
leave 0
