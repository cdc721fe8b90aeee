# A layer's name is in Latin-1. Its held frame can be skipped by those bytes, though the history is in UTF-8. The control's name is ASCII.
cluster 2
layer=$(either $'d\xe9cor' decor)
job=$(vp run --detach need --each 1 --name "$layer" --hold false)
is_held() { vp status "$job" --json | jq -e '.[0].held == 1' >/dev/null; }
await is_held
sleep 1 # Until the history has been written.
try skip 20 vp skip "$job" "$layer.1"
[ "$status" = 0 ] || fail "$seen"
try job 20 vp wait "$job"
expect 0 ''
