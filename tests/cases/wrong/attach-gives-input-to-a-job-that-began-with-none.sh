# `vp attach` gives a job its stdin, also if the job was started detached, or with </dev/null as a script's `&` does.
# Control: the job is started in the foreground with an empty pipe.
cluster 2
echo 'echo asking >asked; until read answer; do sleep 0.1; done; echo "got $answer"' >shot
for how in "$(either 'vp run --detach shot' ': | vp run shot')" "$(either 'vp run shot </dev/null' ': | vp run shot')"; do
	rm -f asked
	start first sh -c "$how"
	await test -e asked
	job=$(vp ps --json | jq '.[0].job')
	try window 15 sh -c "echo yes | vp attach $job"
	[ "$status: $output" = "0: got yes" ] || fail "after '$how', $seen"
done
