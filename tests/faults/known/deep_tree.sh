descend() {
	[ "$1" -gt 0 ] || { sleep 1; return 7; }
	descend $(($1 - 1)) &
	wait $!
}
descend 60
echo $?
