# Under `need -o`, stdin is /dev/null, and output that a skipped command would leave out of a file or a pipe is refused at once.
# Control: no -o.
cat >uses <<'END'
said() { printf '%s=%s ' "$1" "$2" >>results; }
run="need $1 sh -c"
$run 'echo own; echo own >&2'; said own $?
$run 'echo null' >/dev/null 2>&1; said null $?
$run 'echo log' >>log 2>&1; said log $?
need --retry 1 $1 sh -c 'echo log' >>log; said retried-log $?
$run 'echo file' >file; said file $?
need --retry 1 $1 sh -c 'echo file' >file; said retried-file $?
$run 'echo file' 2>file; said stderr $?
text=$($run 'echo text'); said substitution $?
{ $run 'echo pipe'; said pipe $?; } | cat >/dev/null
echo input | $run 'cat >taken'; said input "$(cat taken)"
END
refused=$(either 2 0)
wanted="own=0 null=0 log=0 retried-log=0 file=$refused retried-file=$refused stderr=$refused substitution=$refused pipe=$refused input=$(either '' input) "
check() { [ "$(cat results)" = "$wanted" ] || fail "$1: $(cat results)"; rm results; }
machines 3
for shell in vsh bash; do
	words=("$shell" uses "$(either '-o out' '')")
	on 1 vp run "${words[@]}" 2>&1 | cat >piped
	check "$shell, to a pipe"
	control || grep -q 'opened with >>' piped || fail "no reason is given: $(cat piped)"
	on 1 vp run --retry 1 "${words[@]}" >redirected 2>&1
	check "$shell, to a file"
	on 1 vp wait "$(on 1 vp run --detach --retry 1 "${words[@]}")" 2>/dev/null
	check "$shell, detached"
done
