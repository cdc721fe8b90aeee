# As frame-that-read-a-withdrawn-version-is-rendered-again, but the link is put back before the frame ends. Control: it leads to a new copy.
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
until [ -e end ]; do sleep 0.1; done
END
chmod +x render
job=$(vp run --detach --retry 2 -c 'need -i latest -o picture ./render')
await test -s picture
ln -sfn v2 latest
touch go
await grep -q bad picture
cp -r v1 v3
ln -sfn "$(either v1 v3)" latest
touch end
vp wait "$job"
try wait 30 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(xargs <picture)" = 'good good' ] || fail "status 0, and the picture is '$(xargs <picture)'"
