# lists.sh HOME SITTER: a list is opened on node HOME, where a real program may sit on it, and a loop on another node reads it.
hello
{
	be opener
	hello
	migrate "$1" 2>/dev/null
	exec 4<"$WORK/input"
	[ "$2" = none ] || { be_unreported sitter; migrate "$1" 2>/dev/null; become nap 4000 0; } &
	say home "$1"
	roam
	while read -r text <&4; do
		say item "$text"
		sleep 0.1
	done
	say eof
	leave 0
} &
collect
leave 0
