# dry_pipe.sh HOME WRITER READER: a pipe is made on node HOME, and is then idle, with all that was written to it read. Each end is `shell` or `real`.
# A `busy` writer keeps running programs that write nothing.
writer() {
	be_unreported writer
	hello
	[ "$1" != busy ] || exec bash -c 'echo word && for k in {1..100}; do /bin/sleep 0.04; done'
	if [ "$1" = shell ]; then echo word && sleep 5; else exec bash -c 'echo word && exec /bin/sleep 5'; fi
}

reader() {
	be_unreported reader
	hello
	roam
	if [ "$1" = shell ]; then read -r text; else head -n 1 >/dev/null; fi && say drained
	if [ "$1" = shell ]; then read -r text; else cat; fi
	say eof
}

hello
{
	be_unreported plumber
	migrate "$1" 2>/dev/null
	say home "$1"
	writer "$2" | reader "$3"
} &
wait
leave 0
