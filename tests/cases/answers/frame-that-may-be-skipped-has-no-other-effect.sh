# Under `need -o`, a file or pipe is never taken for empty input, and a command whose output goes to one runs, and is said not to be skipped.
# Control: no -o.
install /dev/stdin paint <<'END'
#!/bin/sh
echo picture >>out
exec sh -c "$1"
END
cat >uses <<'END'
said() { printf '%s=%s ' "$1" "$2" >>results; }
run="need $1 ./paint"
$run 'echo own; echo own >&2'; said own $?
$run 'echo null' >/dev/null 2>&1; said null $?
$run 'echo log' >>log 2>&1; said log $?
need --retry 1 $1 ./paint 'echo log' >>log; said retried-log $?
$run 'echo file' >file; said file $?
need --retry 1 $1 ./paint 'echo file' >file; said retried-file $?
$run 'echo file' 2>file; said stderr $?
text=$($run 'echo text'); said substitution $?
{ $run 'echo pipe'; said pipe $?; } | cat >/dev/null
$run 'cat' </dev/null; said no-input $?
$run 'cat' >/dev/null; said jobs-input $?
echo x | xargs need $1 ./paint cat; said under-xargs $?
echo input >scene
$run 'cat >taken' <scene; said scene $?
cat scene | $run "cat >$(echo taken)" 2>&2; said piped-scene $?
printf '1\n2\n' >list
while read -r n; do $run true; said loop $?; done <list
cat list | while read -r n; do $run true; said piped-loop $?; done
{ $run 'cat >taken'; said reader $?; } <scene
END
wanted="own=0 null=0 log=0 retried-log=0 file=0 retried-file=0 stderr=0 substitution=0 pipe=0 no-input=0 jobs-input=0 under-xargs=0"
# Only vsh can see whose redirection it is. Otherwise the command's read fails.
inputs() {
	local own
	own=$(either "$([ "$shell" = vsh ] && echo 2 || echo 1)" 0)
	echo "scene=$own piped-scene=$own loop=0 loop=0 piped-loop=0 piped-loop=0 reader=$(either 1 0) "
}
check() { [ "$(cat results)" = "$wanted $(inputs)" ] || fail "$1: $(cat results)"; rm results; }
machines 3
for shell in vsh bash; do
	words=("$shell" uses "$(either '-o out' '')")
	on 1 vp run "${words[@]}" 2>&1 | cat >piped
	check "$shell, to a pipe"
	on 1 vp run --retry 1 "${words[@]}" >redirected 2>&1
	check "$shell, to a file"
	control || grep -q 'will run again.*opened with >>' redirected || fail "no reason is given: $(cat redirected)"
	on 1 vp wait "$(on 1 vp run --detach --retry 1 "${words[@]}")" 2>/dev/null
	check "$shell, detached"
done
