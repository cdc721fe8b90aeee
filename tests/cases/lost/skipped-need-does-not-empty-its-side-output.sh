# A frame writes its depth pass to descriptor 3, which the script opens with `>`. Either that is refused under -o, as it is
# for stdout, or the pass is still there after `vp resume`.
cluster 1
cat >shot.sh <<'END'
need -o beauty sh -c 'echo beauty >beauty; echo depth >&3' 3>depth
END
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job" || true
trigger vp resume "$job"
try shot 10 vp wait "$job"
output=$(cat depth) seen+=", and the pass holds '$output'"
[ "$status" = 2 ] || expect 0 depth
