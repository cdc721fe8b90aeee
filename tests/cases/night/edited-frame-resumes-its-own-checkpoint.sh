# A long frame gets on by checkpoints, a step between two timeouts. Its scene is edited, and the job resumed. The frame begins afresh,
# but then goes on from the checkpoints of the new scene, and finishes. Control: the picture is removed instead.
cluster 2
echo first >scene
install /dev/stdin render <<'END'
#!/bin/sh
echo "$VP_RESUME" >>resumes
[ "$VP_RESUME" = 1 ] || : >"$VP_CHECKPOINT/work"
cat scene >>"$VP_CHECKPOINT/work"
[ "$(wc -l <"$VP_CHECKPOINT/work")" -ge 2 ] || exec sleep 100
mv "$VP_CHECKPOINT/work" picture
END
job=$(vp run --detach --retry 0 -c 'need -i scene -o picture --timeout 1 --retry 3 --on timeout ./render')
vp wait "$job"
if control; then rm picture; else echo second >scene; fi
: >resumes
try wait 40 vp wait "$(vp resume "$job")"
[ "$status" = 0 ] || fail "status $status, and VP_RESUME was $(xargs <resumes)"
