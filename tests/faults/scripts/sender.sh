# usage: sender.sh [SIGNAL TARGET]...
. "${0%/*}/common.sh"
say leader
while [ $# -gt 0 ]; do
	say send "$1" "$2"
	kill -s "$1" -- "$2" 2>/dev/null
	say sent $?
	shift 2
	sleep 0.05
done
leave 0
