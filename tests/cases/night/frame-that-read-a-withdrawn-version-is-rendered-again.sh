# A frame's -i is a link to the published version of an asset. While it renders, a bad version is published, and it reads that.
# The link is put back, and the job is resumed. The input changed while the frame ran, so it must be rendered again.
# Control: the good version is put back as a new copy.
cluster 1
mkdir v1 v2
echo good >v1/texture
echo bad >v2/texture
ln -s v1 latest
cat >render <<'END'
#!/bin/bash
cat latest/texture >picture
until [ -e go ]; do sleep 0.1; done
cat latest/texture >>picture
END
chmod +x render
job=$(vp run --detach --retry 2 -c 'need -i latest -o picture ./render')
await test -s picture
ln -sfn v2 latest
touch go
vp wait "$job"
cp -r v1 v3
ln -sfn "$(either v1 v3)" latest
try wait 30 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(xargs <picture)" = 'good good' ] || fail "status 0, and the picture is '$(xargs <picture)'"
