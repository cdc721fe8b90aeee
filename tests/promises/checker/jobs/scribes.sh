# Real programs change files all over as they are moved. After wait, their parent compares each with what it should be.
hello
children=
for k in 1 2 3; do
	{ be "c$k"; become scribe "$random"; } &
	children="$children $!"
done
k=0
for child in $children; do
	k=$((k + 1))
	reap "$child"
	[ $status = 0 ] || continue
	cmp -s "$WORK/c$k" "$WORK/c$k.copy"
	case $? in
	0) say checked file ;;
	1 | 2) say wrong file "after wait, c$k is not as it was written" ;;
	esac
done
leave 0
