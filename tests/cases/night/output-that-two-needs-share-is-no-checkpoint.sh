# A preview writes the picture among other files, and by another path. After `vp resume` the renderer must not be told that this is its
# checkpoint. Control: the preview has a file of its own.
cluster 2
job=$(vp run --detach --retry 0 -c 'need -o thumb -o ./$1 sh -c "echo preview | tee thumb >$1"
	need --retry 1 -o picture sh -c "echo top >picture; echo \$VP_RESUME >>resumes; [ -e go ] || sleep 100"' vsh "$(either picture preview)")
await test -s resumes
vp kill --job "$job"
vp wait "$job" || true
touch go
vp wait "$(vp resume "$job")"
[ "$(xargs <resumes)" = "0 $(either 0 1)" ] || fail "VP_RESUME was $(xargs <resumes)"
