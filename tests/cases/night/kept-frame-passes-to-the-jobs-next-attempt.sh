# A kept frame's node fails with its script's, or after it. The job's next attempt goes on with the frame, unless its script has cleared the
# outputs, its input or environment has changed, or its licence has been given away. A frame whose job is killed is ended.
# Time limit: 200 s
. lib/kept.sh
vp cluster up --nodes 6 --cores 1 --tag 4=far >/dev/null
export VP_NODE=1
write_kept_renderer
vp count nuke 1 >/dev/null

# begin FRAME SCRIPTS-NODE TEXT [OPTION]: the text is the top of the script. The frame has written a first output when it freezes.
begin() {
	cat >"shot$1" <<-END
		[ \$VP_ATTEMPT = 1 ] || { $3; }
		need --keep=60 --retry 0 -t far -r nuke -i scene -o $1.exr -o $1.depth sh -c 'echo near >$1.depth; exec ./render $1' >/dev/null
	END
	job=$(VP_NODE=$2 vp run --detach --retry 2 --place here -o "$1.out" ${4:-} "shot$1")
	await has_ticks "$1" 3
}
# ends FRAME RUNS PICTURE WORDS
ends() {
	within 30 eval "[ \"\$(runs $1)\" = '$2' ]" && ticks_on "$1" || fail "frame $1 does not run, after the runs '$(runs "$1")'"
	touch "$1.go"
	try shot 30 vp wait "$job"
	[ "$status: $(runs "$1"): $(cat "$1.exr" "$1.depth" | xargs)" = "0: $2: $3 1 near" ] && grep -q "$4" shot.err ||
		fail "$seen; frame $1 had the runs '$(runs "$1")', and is '$(cat "$1.exr")'"
	within 10 no_keeper || fail "frame $1 has left a keeper"
}
crash() { vp cluster kill "$@" >/dev/null; }
restart() { vp cluster restart "$@" >/dev/null; }

begin 1 4 :
crash 4
within 30 awaits_machine || fail "the next attempt does not await the frame"
stands_still 1 || fail "the frame runs while it is reported dead"
restart 4
ticks_on 1 || fail "the frame has not gone on"
crash 4
await awaits_machine
restart 4
ends 1 1 first "went on in the job's next attempt"

# The second attempt may begin on node 4, and it is then the third that goes on.
begin 2 6 'touch overlapped' --overlap
crash 6
await test -e overlapped
restart 4 6
ends 2 1 first 'went on'

begin 3 4 'rm 3.depth'
restart 4
ends 3 '1 1' first 'its -o has changed'

begin 4 4 'echo second >scene'
restart 4
ends 4 '1 1' second 'its -i has changed'

begin 5 4 'export LOOK=new'
restart 4
ends 5 '1 1' second 'not the same'

begin 6 4 :
crash 4
start rival vp run -c 'need -r nuke sh -c "echo licensed; until [ -e rival.go ]; do sleep 0.1; done"'
await said rival licensed
restart 4
within 30 no_keeper || fail "a frame whose licence has been given away is left"
stands_still 6 || fail "the frame runs beside another that has its licence"
touch rival.go
ends 6 '1 1' second 'its licences had gone'

begin 7 4 'sleep 600'
restart 4
await listed 'any(.command == "sleep 600")'
vp kill --job "$job"
within 20 no_keeper || fail "the frame of a job that has been killed is left"
[ "$(runs 7)" = 1 ] || fail "frame 7 has run again"
