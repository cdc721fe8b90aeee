# A shot has lost its script's machine, and its next attempt has begun beside the frames that outlived it. The wrangler then rushes it.
# A rush evicts only lower work, so the shot's own running frames are each rendered once. Control: it is not rushed.
unset XDG_RUNTIME_DIR
plan='--cores 1 --tag 1-3=far' machines 4
install /dev/stdin render <<'END'
#!/bin/sh
echo "$1" >>runs
until [ -e go ]; do sleep 0.1; done
echo whole >"$1.exr"
END
: >runs
on 4 vp run --detach --place here --name shot --retry 2 need --each 1-6 -t far --retry 2 --evict TERM:1 -o '{}.exr' ./render {} >/dev/null
await eval '(($(wc -l <runs) == 3))'
on 4 vp cluster kill 4 >/dev/null
await eval 'on 1 vp status --json shot | jq -e ".[0] | .latest != .job and .running == 3 and .queued == 3" >/dev/null'
trigger on 1 vp priority shot 50 >/dev/null
within 4 eval '(($(wc -l <runs) > 3))' || true
touch go
try shot 30 on 1 vp wait shot
[ "$status: $(sort runs | xargs)" = '0: 1 2 3 4 5 6' ] || fail "these frames were begun: $(sort runs | xargs); $seen"
