# A chunk's renderer notes in its checkpoint which frames it has finished. It fails after the first, is retried, goes on with the others,
# and gives 0 with three whole pictures. So the shot gives 0. In the control no run fails.
cluster 2
mkdir out
install /dev/stdin render <<'END'
#!/bin/sh
for frame in $(seq "$1" "$2"); do
  [ ! -e "$VP_CHECKPOINT/done.$frame" ] || continue
  [ ! -e "bad.$frame" ] || { rm "bad.$frame"; exit 1; }
  echo whole >"out/$frame.exr"
  : >"$VP_CHECKPOINT/done.$frame"
done
END
trigger touch bad.2
try shot 40 vp run need --each 1-3 --chunk 3 --retry 1 --on fail -o 'out/{}.exr' ./render '{first}' '{last}'
[ "$(cat out/{1,2,3}.exr | xargs)" = 'whole whole whole' ] || fail "the pictures are $(grep -r . out | xargs): $seen"
[ "$status" = 0 ] || fail "all three pictures are whole, but the shot gave $status: $(grep -m1 since shot.err)"
