# Output, statuses, signals, Ctrl-C, Ctrl-Z, limits, receipts and the history work under `need --keep`, and nothing traces the frame.
. lib/kept.sh
vp cluster up --nodes 3 --tag 3=far >/dev/null
export VP_NODE=1
write_kept_renderer
keep='need --keep --retry 1 -t far'
run() { try job 30 vp run --place here -c "$1"; }
complains() { grep -q -- "$1" job.err || fail "$seen, and not of '$1'"; }

run "$keep sh -c 'echo out; echo err >/dev/stderr; grep -c \"^TracerPid:.0\" /proc/self/status; echo \$VP_CORES; exit 7'"
expect 7 'out 1 1'
complains err
run "$keep seq 300000 | md5sum"
expect 0 "$(seq 300000 | md5sum)"
run "{ $keep yes; echo \$? >status; } | head -n 1; cat status"
expect 0 'y 141'
run "$keep --log log sh -c 'echo a; echo b >&2; (sleep 0.5; echo c) & setsid sleep 1000 &'; cat log"
expect 0 'a b c'
run "$keep sh -c 'kill -SEGV \$\$'; echo \$?; $keep missing; echo \$?"
expect 0 '139 127'
run "echo item | { true; $keep cat; echo \$?; }"
expect 0 1
try job 30 victim vp run -c "umask 027; ulimit -n 99; cd /mnt/lib; $keep sh -c 'id -u; umask; ulimit -n; pwd; echo again >/dev/stdout'"
expect 0 "$(victim id -u) 0027 99 /mnt/lib again"

for misuse in "need --keep true|needs --retry" "$keep --keep=soon true|not a number of seconds" "$keep cat <scene|has no stdin" \
	"f() { :; }; $keep f|only a program" "$keep --evict park true|cannot be parked" "$keep --local-tmp true|cannot be kept"; do
	run "${misuse%|*}"
	expect 2 ''
	complains "${misuse#*|}"
done
run "need $keep true"
expect 1 ''
complains 'only the need around it'
try job 30 vp run --need 'sleep: -r nuke' -c "$keep sh -c 'sleep 1000; true'"
expect 126 ''
complains 'it ran sleep'
try job 30 vp run --need 'grep: --keep --retry 0' -c 'sh -c "grep -c \"^TracerPid:.0\" /proc/self/status"'
expect 0 1
run "$keep --each 1-3 sh -c 'echo {}' | sort"
expect 0 '1 2 3'

run "$keep --timeout 1 sh -c 'trap \"\" TERM; sleep 1000'; echo \$?"
expect 0 124
run "$keep -m 64M python3 -c 'import time; ballast = b\"x\" * (200 << 20); time.sleep(1000)' & wait \$!; echo \$? \$WAIT_REASON"
expect 0 '137 killed for memory'
run "$keep sh -c 'trap \"echo caught; exit 3\" USR1; touch ready; while :; do sleep 0.1; done' &
	until [ -e ready ]; do sleep 0.1; done; kill -USR1 \$!; wait \$!"
expect 3 caught

start shot vp run --place here -c "$keep ./render 1 >/dev/null & wait"
await has_ticks 1 3
signal TSTP shot
await listed 'all(.state == "stopped")'
stands_still 1 || fail "the frame runs on after Ctrl-Z"
signal CONT shot
ticks_on 1 || fail "the frame has not been continued"
signal INT shot
finish shot 10
expect 130 ''
stands_still 1 || fail "the frame runs on after Ctrl-C"

touch 2.go
job=$(vp run --detach --retry 1 -c "$keep --name beauty -i scene -o 2.exr ./render 2; [ -e mended ]")
try job 30 vp wait "$job"
expect 1 ''
touch mended
try job 30 vp wait "$(vp resume "$job")"
[ "$status $(runs 2)" = '0 1' ] || fail "$seen, and the frame's runs were '$(runs 2)'"
is_on_record() { vp frames --json "$job" | jq -e '.[0] | .name == "beauty" and .status == 0' >/dev/null; }
within 30 is_on_record || fail "the history has $(vp frames --json "$job")"
within 10 no_keeper || fail "a keeper is left"
