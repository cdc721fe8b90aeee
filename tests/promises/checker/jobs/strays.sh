# Orphans outlive their parents by a few seconds, on many nodes.
hello
for k in 1 2 3 4 5 6; do
	{
		be_unreported "stray$k"
		roam
		hello
		say home "$(whereami)"
		draw 3
		sleep $((2 + drawn))
		leave 0
	} &
done
sleep 0.5
leave 0
