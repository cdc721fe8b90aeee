# A frame succeeds just as the server of its output stalls. Its success is not reported before the output is synced, and SIGKILL
# does not wait for that. What is found in the file after the stall is not taken for the frame's. Control: the server answers.
plan='--cores 2 --tag 2=second' machines 2
file_server 1 2
cat >shot <<'END'
need -t second -o files/out sh -c 'echo whole >files/out; echo >>runs; until [ -e go ]; do sleep 0.05; done'
echo "$?" >reported
END
job=$(on 1 vp run --detach --retry 1 shot)
await test -e runs
trigger signal STOP view2
touch go
if ! control; then
	! within 1 test -e reported || fail "the frame's success was reported before its output was synced"
	try kill 5 on 1 sh -c "vp kill -s KILL --job $job; vp wait $job"
	expect 137 ''
	echo half >server/out
	signal CONT view2
	! within 1 compgen -G 'scratch/.vp-receipts-*/*' || fail "half a picture has a receipt"
fi
on 1 vp wait "$job" 2>/dev/null || true
try resumed 20 on 1 sh -c "vp wait \$(vp resume $job)"
expect 0 ''
[ "$(cat server/out; wc -l <runs)" = "whole"$'\n'"$(either 2 1)" ] || fail "$(wc -l <runs) runs left '$(cat server/out)'"
compgen -G 'scratch/.vp-receipts-*/*' || fail "set-up: receipts are not where they were looked for: $(find scratch)"
