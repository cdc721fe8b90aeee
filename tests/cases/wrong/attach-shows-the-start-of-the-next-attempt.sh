# A detached job with --retry is watched with `vp attach`, and is run again. All that it writes from the attachment on is shown,
# the second attempt's first lines too. Control: no node fails.
cat >shot <<'END'
[ $VP_ATTEMPT != 1 ] || { migrate 5; : >begun; until [ -e go ]; do sleep 0.1; done; }
echo "warning: a texture is missing"
sleep 1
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
finish watcher 25
expect 0 "warning: a texture is missing rendered"
