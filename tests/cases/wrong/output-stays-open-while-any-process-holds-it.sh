# A script closes its stdout while a child still holds it: one that is far away, moves, is queued, is an orphan, is a real program, or
# has ended with its lines waiting for a slow reader. The reader gets every line and then the end, which the script waits for.
# The control's script does not wait for that.
vp cluster up --nodes 3 --cores 1 >/dev/null
vp count licence 1
vp run --detach need -r licence=1 sh -c ': >taken; sleep 3' >/dev/null
await test -e taken
holders=(
	'(migrate 2; sleep 3; seq 20000) &'
	'(for i in $(seq 150); do migrate $((i % 3 + 1)); sleep 0.02; done; seq 20000) &'
	'need -r licence=1 seq 20000 &'
	'( (migrate 3; sleep 3; seq 20000) & )'
	'(migrate 2; exec bash -c "exec 5>&1 >&-; sleep 3; seq 20000 >&5") &'
	'(migrate 2; i=0; while [ $((i += 1)) -le 20000 ]; do echo $i; done) &'
	'{ sleep 3; } >/dev/null; seq 20000'
)
for n in "${!holders[@]}"; do
	printf '%s\n' "${holders[n]}" 'exec >&-' "$(either "until [ -s sum$n ]; do sleep 0.1; done" :)" >"shot$n"
	start "job$n" bash -o pipefail -c "VP_NODE=1 vp run shot$n | { sleep 5; cksum; } >sum$n && cat sum$n"
done
for n in "${!holders[@]}"; do
	finish "job$n" 30
	expect 0 "$(seq 20000 | cksum)"
done
