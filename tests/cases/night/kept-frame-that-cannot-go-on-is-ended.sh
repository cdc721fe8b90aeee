# A kept frame starts afresh, and says why, if its machine is late, its input has changed, its keeper was killed or it was being
# evicted. One that nobody awaits is ended, and only then is its licence given to another.
. lib/kept.sh
vp cluster up --nodes 5 --cores 1 --tag 4-5=far >/dev/null
export VP_NODE=1
write_kept_renderer
vp count nuke 1 >/dev/null

# begin FRAME SECONDS
begin() {
	start shot vp run --place here -c "need --keep=$2 --retry 1 -t far -r nuke -i scene -o $1.exr ./render $1 >/dev/null"
	await has_ticks "$1" 3
	host=$(vp ps --json | jq '.[] | select(.command | contains("render") and (contains("need") | not)).node')
	keeper=$(pgrep -x vpd-frame)
}
has_run_twice() { [ "$(wc -l <"$1.runs")" = 2 ]; }
is_frame_gone() { ! pgrep -P "$keeper" >/dev/null; }
# begins_afresh FRAME PICTURE REASON
begins_afresh() {
	within 30 has_run_twice "$1" || fail "frame $1 has not begun again"
	is_frame_gone || fail "frame $1 has begun again while its first run has the licence"
	touch "$1.go"
	finish shot 30
	[ "$status: $(cat "$1.exr")" = "0: $2 1" ] && grep -q "$3" shot.err || fail "$seen, and frame $1 is '$(cat "$1.exr")'"
	within 10 no_keeper || fail "frame $1 has left a keeper"
}

begin 1 1
vp cluster kill "$host" >/dev/null
begins_afresh 1 first 'was not back in time'
vp cluster restart "$host" >/dev/null

begin 2 60
vp cluster kill "$host" >/dev/null
await awaits_machine
echo second >scene
vp cluster restart "$host" >/dev/null
begins_afresh 2 second 'its -i has changed'

begin 3 60
vp cluster kill "$host" >/dev/null
await awaits_machine
kill -KILL "$keeper"
vp cluster restart "$host" >/dev/null
begins_afresh 3 second 'came back without it'

begin 4 60
kill -KILL "$keeper"
begins_afresh 4 second 'tried again'

# It answers its eviction by saving half a picture, and would give 0.
start shot vp run --place here -c "need --keep=60 --retry 1 --evict USR1:60 -t far sh -c \"trap 'touch told; ./render 6; exit' USR1
	[ -e told ] && exec echo whole; touch ready; while :; do sleep 0.1; done\""
await test -e ready
host=$(vp ps --json | jq '.[] | select(.command | startswith("sh ")).node')
vp requeue "$(vp ps --json | jq '.[] | select(.command == "need --retry").pid')" >/dev/null &
await has_ticks 6 3
vp cluster kill "$host" >/dev/null
vp cluster restart "$host" >/dev/null
touch 6.go
finish shot 30
[[ $status = 0 && $output = *whole ]] || fail "a frame went on after its eviction: $seen"

start shot sh -c "vp run --place here -c 'need --keep=60 --retry 0 -t far ./render 7' >result"
await has_ticks 7 3
host=$(vp ps --json | jq '.[] | select(.why == "it is a kept frame").node')
vp cluster restart "$host" >/dev/null
touch 7.go
finish shot 30
[ "$status" = 1 ] && grep -q 'holds the output' shot.err || fail "its output may have been repeated in the job's result: $seen"

job=$(vp run --detach --place here -c 'need --keep=60 --retry 1 -t far ./render 8 & wait')
await has_ticks 8 3
host=$(vp ps --json | jq '.[] | select(.why == "it is a kept frame").node')
vp cluster kill "$host" >/dev/null
await awaits_machine
vp kill --job "$job"
try killed 10 vp wait "$job"
[ "$status" = 143 ] && ! grep -q 'was lost' killed.err || fail "a frame that was killed while it was awaited is called lost: $seen"
vp cluster restart "$host" >/dev/null
within 10 no_keeper || fail "the frame of a job that was killed is left"

begin 5 60
vp cluster kill "$host" >/dev/null
await awaits_machine
signal INT shot
finish shot 10
expect 130 ''
start rival vp run -c 'need -r nuke echo licensed'
sleep 2
! said rival licensed || is_frame_gone || fail "the licence was given away while the frozen frame has it"
vp cluster restart "$host" >/dev/null
finish rival 30
expect 0 licensed
within 10 no_keeper || fail "a frame that nobody awaits is left"
[ "$(runs 5)" = 1 ] && [ ! -e 5.exr ] || fail "a frame has run after Ctrl-C"
