# Only the lost machine had the shot's plug-in, and the shot's other frames fill the farm. The job fails and names the file.
# `vp resume` takes the machines as they are. Control: the script is lost on another machine, and the plug-in is the same everywhere.
plan='--cores 2 --tag 4=first' machines 5
for n in 1 2 3 4 5; do
	on $n sh -c "mount -t tmpfs tmpfs /opt; echo $([ $n = 4 ] && either first other || echo other) >/opt/plug-in"
done
sleep 2
cat >shot.sh <<'END'
need -t first -o first cp /opt/plug-in first
[ $VP_ATTEMPT != 1 ] || { migrate $1; : >halfway; sleep 1000; }
need --each 1-16 -o frame.{} bash -c 'sleep 0.5; cp /opt/plug-in frame.{}; :'
END
lost=$(either 4 5)
job=$(on 4 vp run --detach --retry 2 shot.sh "$lost")
await test -e halfway
on "$lost" vp cluster kill "$lost"
if ! control; then
	try shot 60 on 1 vp wait "$job"
	[[ ! $status =~ ^(0|none)$ ]] && grep -q 'has another /opt/plug-in' shot.err || fail "$seen"
	! ls frame.* 2>/dev/null || fail "frames were made with the other plug-in"
	on 1 vp resume "$job" >/dev/null
fi
try resumed 60 on 1 sh -c "vp wait $job && cat frame.* | uniq -c | xargs"
expect 0 "16 other"
