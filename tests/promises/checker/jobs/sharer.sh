# For a few seconds, children on several nodes use $WORK in five ways.
hello
cp /bin/true "$WORK/program"
for way in 1 2 3 4 5; do
	{
		be c$way
		hello
		[ $way -lt 4 ] || cd "$WORK"
		say ready
		k=0
		while [ $((k += 1)) -le 20 ]; do
			roam
			case $way in
			1) echo "$k" >>"$WORK/log" ;;
			2) [ -e "$WORK/missing$k" ] || : "$WORK"/* ;;
			3) "$WORK/program" ;;
			4) sh -c 'exec >own; echo one; sleep 0.1; echo two' ;;
			esac
			sleep 0.2
		done
		leave 0
	} &
done
collect
leave 0
