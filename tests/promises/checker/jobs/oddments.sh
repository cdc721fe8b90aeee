# A program waits for timers, another makes a call that vproc refuses, and a shell moves while it is 999 calls deep.
descend() {
	local depth=$1
	[ $((depth % 250)) != 249 ] || { roam; sleep 0.3; }
	[ "$depth" = 999 ] || descend $((depth + 1))
	sum=$((sum + depth))
}

hello
{ be timer; become time; } &
{ be tracer; roam; become trace; } &
{
	be diver
	hello
	sum=0
	descend 1
	[ $sum = 499500 ] || say wrong depth "the sum is $sum"
	say checked depth
	leave 0
} &
collect
leave 0
