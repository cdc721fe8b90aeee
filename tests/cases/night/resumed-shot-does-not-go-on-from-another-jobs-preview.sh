# A shot is killed in the middle of a frame. Its artist renders a preview of that frame as another job, with `need -o` and the same
# output, and then resumes the shot. Another command has written the output, so the frame must not get VP_RESUME=1.
# Control: there is no preview.
cluster 1
cat >render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || : >picture
while [ "$(wc -l <picture)" -lt 3 ]; do
	echo "$1" >>picture
	until [ -e go ]; do sleep 0.1; done
done
END
chmod +x render
echo 'need -i scene -o picture --retry 2 ./render $1' >shot.sh
touch scene
job=$(vp run --detach --retry 2 shot.sh final)
await test -s picture
vp kill --job "$job"
vp wait "$job" || true
touch go
trigger vp run --retry 2 shot.sh preview
try wait 30 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(xargs <picture)" = 'final final final' ] || fail "status 0, and the picture is '$(xargs <picture)'"
