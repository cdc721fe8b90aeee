# Scripts take their list from stdin if that is a pipe. It is none with </dev/null, nor in a detached job.
cluster 2
echo 'if [ -p /dev/stdin ]; then cat; else echo all frames; fi' >shot
try job 20 $(either 'vp run' '') bash shot
expect 0 "all frames"
if ! control; then
	vp wait "$(vp run --detach -o log bash shot)"
	[ "$(cat log)" = "all frames" ] || fail "the detached job printed '$(cat log)'"
fi
