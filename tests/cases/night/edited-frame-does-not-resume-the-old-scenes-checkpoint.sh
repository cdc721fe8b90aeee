# A renderer writes a draft of its picture at once, and later a checkpoint, which a failure leaves. After an edit of the scene it times out between
# the two. Its next attempt must not go on from the old scene's checkpoint. The control does not time out.
cluster 2
echo old >scene
install /dev/stdin render <<'END'
#!/bin/sh
echo draft >picture
[ "$CONTROL$(cat scene):$VP_ATTEMPT" != new:1 ] || exec sleep 100
[ "$VP_RESUME" = 1 ] || cat scene >"$VP_CHECKPOINT/work"
cat "$VP_CHECKPOINT/work" >picture
[ "$(cat scene)" = new ]
END
job=$(vp run --detach --retry 0 -c 'need -i scene -o picture --timeout 4 --retry 1 --on timeout ./render')
vp wait "$job" || true
echo new >scene
try wait 40 sh -c "vp wait $(vp resume "$job") && cat picture"
expect 0 new
