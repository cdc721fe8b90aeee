# Under one need, a program outgrows the memory beside a small one. A second need has a small one alone.
small() { be "$1"; become nap 3000 0; }

crowded() {
	be crowded
	hello
	small mate &
	{ be hog; become swell 48 0; } &
	collect
	leave 0
}

hello
need -m 32M crowded &
need -m 32M small neighbour &
collect
leave 0
