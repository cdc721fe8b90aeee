# A frame's renderer is an inner `need -o`, which has saved work of the wrong texture. `vp requeue` of the frame empties that checkpoint,
# with --retry and without. In the control the frame's own need has the -o.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
[ "$VP_RESUME" = 1 ] || cp texture "$VP_CHECKPOINT/rows"
echo >>runs
until [ -e go ]; do sleep 0.1; done
cp "$VP_CHECKPOINT/rows" picture
END
has_run() { [ "$(wc -l <runs)" = "$1" ]; }
for retry in '' '--retry 1'; do
	rm -f go picture
	echo old >texture
	: >runs
	vp run --detach --name shot need --each 1 --name a $retry $(either '' '-o picture') sh -c "$(either 'need -o picture' '') ./render" >/dev/null
	await has_run 1
	echo new >texture
	vp requeue shot a.1
	await has_run 2
	touch go
	try shot 20 vp wait shot
	[[ $status = 0 && $(cat picture) = new ]] || fail "with '$retry' the picture is $(cat picture), and $seen"
done
