# Lines that were written to a file, which is still open, are counted by its name: after a move, and by a child that was placed.
hello
exec 4>"$WORK/lines"
for k in 1 2 3 4 5 6; do
	before=$(whereami)
	echo "line $k" >&4 || break
	roam && after=$(whereami) && [ "$after" != "$before" ] && found=$(wc -l "$WORK/lines") && say counted moved $k "${found%% *}"
	found=$(sh -c 'exec 4>"$1" && echo line >&4 && { wc -l "$1" 4>&- & wait $!; }' sh "$WORK/real$k") && say counted placed 1 "${found%% *}"
	sleep 0.2
done
leave 0
