# A renderer writes a draft of its picture at once, and later a checkpoint beside it. After an edit of the scene it times out between
# the two. Its next attempt must not go on from the old scene's checkpoint. The control does not time out.
cluster 2
echo old >scene
install /dev/stdin render <<'END'
#!/bin/sh
echo draft >picture
[ "$CONTROL$(cat scene):$VP_ATTEMPT" != new:1 ] || exec sleep 100
[ "$VP_RESUME" = 1 ] && [ -e checkpoint ] || cat scene >checkpoint
cat checkpoint >picture
END
job=$(vp run --detach --retry 0 -c 'need -i scene -o picture --timeout 4 --retry 1 --on timeout ./render')
vp wait "$job"
echo new >scene
try wait 40 sh -c "vp wait $(vp resume "$job") && cat picture"
expect 0 new
