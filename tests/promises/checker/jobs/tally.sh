# Many short needs, which succeed or fail.
hello
for round in 1 2 3 4 5 6; do
	for k in 1 2 3 4; do
		draw 2
		need -c 1 sh -c "sleep 0.$k; exit $drawn" &
	done
	collect
done
leave 0
