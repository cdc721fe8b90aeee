# Says where a foreground command, a stage of a pipeline and each of many & commands start.
hello
for k in 1 2 3; do
	say beside "$(whereami)" "$( (whereami) )" "$(whereami)"
	say beside "$(whereami)" "$(: | whereami)" "$(whereami)"
	roam
done
for k in $(seq 24); do
	{ be "c$k"; hello; say placed "$(whereami)"; sleep 1; leave 0; } &
done
collect
leave 0
