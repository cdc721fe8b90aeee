# A need takes one of the farm's two gates, and leaves an heir that lives until USR2. Needs of both gates queue behind it, and are killed.
trap '' USR2

holder() {
	be holder
	hello
	say places "$(whereami)" "$(whereami & wait)" "$(whereami)"
	for gates in 1 2; do
		need -r gate=$gates true 2>/dev/null
		say inner $gates $?
	done
	{
		be_unreported heir
		trap 'leave 0' USR2
		hello
		while :; do sleep 0.3; done 2>/dev/null
	} &
	leave 0
}

waiter() {
	be "w$k"
	hello
	leave 0
}

hello
need -r gate=1 holder &
reap $!
say at "$(whereami)"
for k in 1 2 3 4; do
	need -r gate=2 waiter &
	waiters="$waiters $!"
done
sleep 5
kill $waiters 2>/dev/null
collect
say at "$(whereami)"
leave 0
