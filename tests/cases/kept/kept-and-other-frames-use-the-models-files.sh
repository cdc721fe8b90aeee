# One table of the ways in which a frame may depend on its machine's own disk. Machine 2 differs from the model in each. Kept or not,
# frames that fill both machines give the model's result. Where only machine 2 would do, a frame gives that or fails.
# Control: no frame is kept.
# Time limit: 120 s
mkdir opt
plan='--cores 1 --tag 2=stale' machines 2
for n in 1 2; do
	on $n sh -ec "mount -t tmpfs tmpfs opt; cd opt; mkdir -p app/plug-ins v1 v2 bin
		echo good >v2/look; echo bad >v1/look; ln -s v$((n == 2 ? 1 : 2)) current
		echo $( ((n == 2)) && echo bad || echo good) >settings
		cp /bin/$( ((n == 2)) && echo false || echo true) bin/interpreter
		if [ $n = 2 ]; then touch extra; else touch app/plug-ins/glow optional; mkdir folder; fi"
done
install /dev/stdin script <<<'#!/mnt/opt/bin/interpreter'
sleep 2 # What has changed since a job began is not compared.
while IFS='|' read -r way command; do
	for keep in '' $(trigger echo --keep); do
		try job 30 on 1 vp run --place here need --each 1-2 $keep --retry 0 sh -c "sleep 0.2; $command" </dev/null
		[ "$status: $output" = '0: good good' ] || fail "$way, need $keep: $seen"
		[ "$way" != 'an extra file' ] || continue # For what the model lacks, the first machine with a need's tag is the model.
		try job 30 on 1 vp run --place here need $keep --retry 0 -t stale sh -c "$command" </dev/null
		[[ $status != none && ($status != 0 || $output = good) ]] || fail "$way, need $keep on machine 2: $seen"
	done
done <<'END'
other bytes|cat opt/settings
another link|cat opt/current/look
the text of a link|[ $(readlink opt/current) = v2 ] && echo good || echo bad
a missing file|[ -e opt/optional ] && echo good || echo bad
an opening that fails|cat opt/optional 2>/dev/null && echo good || echo bad
an extra file|[ -e opt/extra ] && echo bad || echo good
a missing folder|cd opt/folder 2>/dev/null && echo good || echo bad
a listing|[ "$(ls opt/app/plug-ins)" ] && echo good || echo bad
another program|opt/bin/interpreter && echo good || echo bad
another interpreter|./script && echo good || echo bad
END
