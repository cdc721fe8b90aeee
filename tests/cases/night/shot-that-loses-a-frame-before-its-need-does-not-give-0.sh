# A --retry script has `prepare && need render &`, and no final `wait`. The node fails on which the frame is being prepared.
# The job is run again, or fails. Control: the node fails while the need runs.
vp cluster up --nodes 4 --tag 4=far >/dev/null
vp balance off >/dev/null
job=$(VP_NODE=1 vp run --detach --place here --retry 1 -c '
	prepare() { [ $VP_ATTEMPT = 2 ] || { migrate 4; $1 sh -c ": >begun; sleep 100"; }; }
	prepare "$1" && need touch picture &' vsh "$(either '' 'need -t far')")
await test -e begun
sleep 1
vp cluster kill 4
try wait 30 vp wait "$job"
[[ $status != none && ($status != 0 || -e picture) ]] || fail "there is no picture, and $seen"
