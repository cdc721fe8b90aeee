# A script renders a frame with `need -o` until its own check accepts the picture. It fails before it has begun, and is resumed.
# The rejected picture is rendered again, and the shot ends. Control: the first attempt succeeds.
cluster 2
cat >shot.sh <<'END'
[ -e scene ] || exit 1
until grep -qs 2 picture; do
	need -i scene -o picture sh -c 'echo >>tries; wc -l <tries >picture'
	sleep 0.1
done
END
! control || touch scene
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job" || true
trigger touch scene
trigger vp resume "$job"
try shot 8 vp wait "$job"
expect 0 ''
