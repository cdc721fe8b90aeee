# Somebody on a kept frame's machine kills its renderer half way, and the wrapper gives 0 all the same. The need fails. A frame that kills a
# helper of its own succeeds. Control: nobody kills the renderer.
plan='--cores 1 --tag 2=far' machines 2
cp /bin/sleep renderer
for signal in TERM KILL; do
	start shot on 1 vp run --place here need --keep --retry 0 -t far -o $signal.exr sh -c "echo half >$signal.exr; ./renderer $(either 60 1); true"
	trigger await pgrep -x renderer >/dev/null
	trigger kill -s $signal "$(pgrep -x renderer)"
	finish shot 30
	expect "$(either 1 0)" ''
	try shot 30 on 1 vp run --place here need --keep --retry 0 -t far -o own-$signal.exr sh -c "sleep 60 & kill -s $signal \$!; wait; echo whole >own-$signal.exr"
	expect 0 ''
done
