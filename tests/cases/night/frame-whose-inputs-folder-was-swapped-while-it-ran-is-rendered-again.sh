# As frame-whose-input-was-put-back-while-it-ran-is-rendered-again, but a folder above the input is renamed away and back.
# Control: the input is touched afterwards.
cluster 1
mkdir assets new
echo good >assets/texture
echo bad >new/texture
install /dev/stdin render <<'END'
#!/bin/bash
cat assets/texture >picture
until [ -e go ]; do sleep 0.1; done
cat assets/texture >>picture
until [ -e end ]; do sleep 0.1; done
END
job=$(vp run --detach --retry 2 -c 'need -i assets/texture -o picture ./render')
await test -s picture
mv assets old
mv new assets
touch go
await grep -q bad picture
mv assets new
mv old assets
! control || touch assets/texture
touch end
vp wait "$job"
try wait 30 sh -c "vp wait $(vp resume "$job") && cat picture"
expect 0 'good good'
