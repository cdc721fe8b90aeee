# A script runs the same `need -o` three times, and each pass adds to the picture. It fails before the first pass, and is resumed.
# All three passes then run, since no earlier attempt has run any. Control: the first attempt succeeds.
cluster 2
cat >shot.sh <<'END'
[ -e scene ] || exit 1
for pass in 1 2 3; do
	need -i scene -o picture sh -c 'echo pass >>picture'
done
END
! control || touch scene
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job" || true
trigger touch scene
trigger vp resume "$job"
try shot 15 vp wait "$job"
output=$(paste -sd' ' picture) seen+=", and left '$output'"
expect 0 'pass pass pass'
