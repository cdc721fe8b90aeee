# A frame keeps its tiles in a folder. After an edit it has replaced only one of them when it times out. Its next attempt must not take
# the old scene's other tile for its own. Control: it has replaced both, and goes on from them.
cluster 2
echo old >scene
mkdir tiles
install /dev/stdin render <<'END'
#!/bin/sh
echo "$VP_RESUME" >>resumes
cat scene >tiles/top
[ -z "$CONTROL" ] || cat scene >tiles/bottom
[ "$(cat scene):$VP_ATTEMPT" != new:1 ] || exec sleep 100
cat scene >tiles/bottom
END
job=$(vp run --detach --retry 0 -c 'need -i scene -o tiles --timeout 5 --retry 1 --on timeout ./render')
vp wait "$job"
echo new >scene
: >resumes
try wait 40 sh -c "vp wait $(vp resume "$job") && cat resumes"
expect 0 "0 $(either 0 1)"
