# A frame's scene is a link to the published version. A new one is published, and the frame is requeued, so it begins afresh with that.
# The link is put back, and it is requeued again. Its checkpoint is of the withdrawn scene, so it must not get VP_RESUME=1.
# Control: the first version is put back as a new copy.
cluster 1
echo good | tee v1 >v3
echo bad >v2
ln -s v1 scene
cat >render <<'END'
#!/bin/bash
scene=$(cat scene)
[ "$VP_RESUME" = 1 ] || : >"$VP_CHECKPOINT/work"
while [ "$(wc -l <"$VP_CHECKPOINT/work")" -lt 3 ]; do
	echo "$scene" >>"$VP_CHECKPOINT/work"
	touch "begun$VP_ATTEMPT"
	until [ "$VP_ATTEMPT" = 3 ]; do sleep 0.1; done
done
mv "$VP_CHECKPOINT/work" picture
END
chmod +x render
job=$(vp run --detach -c 'need -i scene -o picture --retry 2 --evict TERM:2 ./render')
attempt=0
for version in v2 "$(either v1 v3)"; do
	await test -e "begun$((++attempt))"
	ln -sfn "$version" scene
	await eval 'pid=$(vp frames "$job" --state running --json | jq -e "map(select(.attempt == $attempt))[0].pid")'
	vp requeue "$pid"
done
try wait 30 vp wait "$job"
expect 0 ''
[ "$(xargs <picture)" = 'good good good' ] || fail "status 0, and the picture is '$(xargs <picture)'"
