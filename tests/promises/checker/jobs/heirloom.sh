# heirloom.sh HOME NODE...: a program on node HOME ends while it owns a robust mutex. Then another of that machine wants it.
home=$1
shift
hello
{ be owner; migrate "$home" 2>/dev/null || leave 0; say home "$home"; become own; } &
reap $!
{
	be heir
	for node; do migrate "$node" 2>/dev/null && become succeed; done
	leave 0
} &
collect
leave 0
