# A kept frame outlives each of these, with its processes, room and licence, and uses up no retry. It does not run while it is reported
# dead, and loses no line of its output. Control: there is no fault.
. lib/kept.sh
vp cluster up --nodes 4 --cores 1 --tag 4=far >/dev/null
export VP_NODE=1
write_kept_renderer
vp count nuke 1 >/dev/null
start shot vp run --place here -c 'need --keep=60 --retry 0 -t far -r nuke -i scene -o 1.exr --log 1.log ./render 1'
await has_ticks 1 3
start licence vp run --place here -c 'need -r nuke cat 1.exr'
start room vp run --place here -c 'need -t far cat 1.exr'

outlives() {
	control && return
	vp cluster "$1" 4 >/dev/null
	within 30 awaits_machine || fail "after '$1' no need awaits the frame"
	stands_still 1 || fail "after '$1' the frame runs while it is reported dead"
	vp cluster "$2" 4 >/dev/null
	ticks_on 1 || fail "after '$1' the frame has not gone on"
}
outlives kill restart
outlives pause resume
outlives stop restart
outlives kill restart

touch 1.go
finish shot 30
expect 0 ''
[ "$(runs 1): $(cat 1.exr)" = '1: first 1' ] || fail "its runs were '$(runs 1)', and its picture is '$(cat 1.exr)'"
[ "$(sort -nu 1.log)" = "$(cat 1.ticks)" ] || fail "its log lacks a line"
for rival in licence room; do
	finish $rival 30
	expect 0 'first 1'
done
within 10 no_keeper || fail "a keeper is left"

# The lifeline is the daemon's only pipe that is open both ways. A byte too many there delays its stop, and the news of its crash.
lifelines_bytes() {
	python3 - "$1" <<-'END'
		import fcntl, os, pathlib, sys, termios
		for fd in pathlib.Path(f"/proc/{sys.argv[1]}/fd").iterdir():
		    if fd.is_fifo() and fd.lstat().st_mode & 0o600 == 0o600:
		        count = fcntl.ioctl(os.open(fd, os.O_RDONLY | os.O_NONBLOCK), termios.FIONREAD, bytes(4))
		        print(int.from_bytes(count, sys.byteorder))
	END
}
has_a_byte_for_each_holder() { [ "$(lifelines_bytes "$1")" = "$(pgrep -cP "$1" '^vpd-(spawner|warden)')" ]; }
within 30 has_a_byte_for_each_holder "$(vp cluster status --json | jq '.[] | select(.node == 4).pid')" ||
	fail "its daemon still awaits the keeper"
