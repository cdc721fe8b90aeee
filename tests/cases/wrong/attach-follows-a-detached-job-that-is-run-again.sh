# A detached job with --retry is watched with `vp attach`. Its first attempt is lost and its second succeeds.
# `vp attach` gives the status that `vp wait` gives, or at least says that the job runs again. Control: no node fails.
cat >shot <<'END'
[ $VP_ATTEMPT != 1 ] || { migrate 5; : >begun; until [ -e go ]; do sleep 0.1; done; }
echo rendered
END
cluster 6
export VP_NODE=1
job=$(vp run --detach --retry 1 shot)
await test -e begun
start watcher vp attach "$job"
is_attached() { vp jobs "$job" --json | jq -e '.[0].client != null' >/dev/null; }
await is_attached
trigger vp cluster kill 5 >/dev/null
touch go
try waiter 30 vp wait "$job"
expect 0 ''
finish watcher 10
[ "$status" = 0 ] || grep -q again watcher.err || fail "vp wait gave 0, but $seen"
