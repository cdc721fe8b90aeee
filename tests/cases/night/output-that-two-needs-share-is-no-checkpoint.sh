# A preview writes the picture among other files, and by another path, and leaves a file in its own checkpoint folder. After `vp resume` the
# renderer goes on from its own work, and nothing of the preview's. Control: the preview has a file of its own.
cluster 2
cat >render <<'END'
echo "$VP_RESUME" >>resumes
[ "$VP_RESUME" = 1 ] || echo top | tee picture >"$VP_CHECKPOINT/work"
[ -e go ] || sleep 100
echo bottom | cat "$VP_CHECKPOINT"/* - >picture
END
job=$(vp run --detach --retry 0 -c 'need -o thumb -o ./$1 sh -c "echo preview | tee thumb \$VP_CHECKPOINT/work >$1"
	need --retry 1 -o picture sh render' vsh "$(either picture preview)")
await grep -qs top picture
vp kill --job "$job"
vp wait "$job" || true
touch go
try wait 30 sh -c "vp wait $(vp resume "$job") && cat resumes picture"
expect 0 '0 1 top bottom'
