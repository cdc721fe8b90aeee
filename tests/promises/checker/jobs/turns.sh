# turns.sh COUNT EACH: so many frames each take so many of the farm's two turns for half a second.
hello
for k in $(seq "$1"); do
	need -r "turn=$2" witness span "f$k" - 0 500 &
done
wait
leave 0
