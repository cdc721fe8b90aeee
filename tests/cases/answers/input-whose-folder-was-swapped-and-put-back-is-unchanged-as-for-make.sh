# A folder above an input is renamed away and back while a frame reads it. The input's times do not show that, so the frame is not
# rendered again: neither by `vp resume`, nor by make on plain Linux, which is the control. To touch the input has it rendered.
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
printf 'picture: assets/texture\n\t@./render\n' >Makefile
if control; then
	start first make -s
	again() { make -s && cat picture; }
else
	cluster 1
	job=$(vp run --detach --retry 2 -c 'need -i assets/texture -o picture ./render')
	start first vp wait "$job"
	again() { vp wait "$(vp resume "$job")" && cat picture; }
fi
await test -s picture
mv assets old
mv new assets
touch go
await grep -q bad picture
mv assets new
mv old assets
touch end
finish first 30
expect 0 ''
try second 30 again
expect 0 'good bad'
control || job=$(vp jobs --json | jq 'max_by(.started).job')
touch assets/texture
try third 30 again
expect 0 'good good'
