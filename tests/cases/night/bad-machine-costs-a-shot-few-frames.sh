# One machine of four fails every frame at once. With no option, that costs a shot at most the machine's cores plus three frames, and
# `vp nodes` says that it is closed to the job. With `--on fail`, here in a rule, it costs none. Control: no machine is bad.
plan='--cores 2' machines 4
cat >frame <<SHOT
#!/bin/sh
[ \$(hostname) != $(either render3 none) ] || exit 1
until [ -e go ]; do sleep 0.1; done
echo \$1 >>made
SHOT
chmod +x frame
is_named() { on 1 vp nodes --json | jq -e 'map(select(.why | test("closed to job")).node) == [3]' >/dev/null; }

start shot on 1 vp run -c 'for f in $(seq 60); do need ./frame $f & done; wait'
control || within 15 is_named || fail "vp nodes does not name the bad machine: $(on 1 vp nodes)"
touch go
finish shot 30
(($(wc -l <made) >= 60 - 2 - 3)) || fail "only $(wc -l <made) frames of 60 were made"

rm made
try ruled 30 on 1 vp run --need 'frame: --retry 1 --on fail' bash -c 'for f in {1..60}; do ./frame $f & done; wait'
[ "$status $(sort -u made | wc -l) $(wc -l <made)" = '0 60 60' ] || fail "$(wc -l <made) frames were made, and $seen"
