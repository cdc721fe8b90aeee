# Three writers on other nodes share a pipe, which leads through a real program and a shell to the client.
# usage: pipeline.sh LINES
. "${0%/*}/common.sh"
set -o pipefail

write() {
	line=0
	while [ $line -lt "$1" ]; do
		say data "$padding" || exit 1
		[ $((line % 20)) != 0 ] || sleep 0.1
	done
}

write_all() {
	write "$1" & a=$!
	write "$1" & b=$!
	write "$1" & c=$!
	wait $a && wait $b && wait $c
}

padding=$(printf '%0200d' 0)
say leader
write_all "$1" | cat | while read -r text; do echo "$text"; done
