# A shot is rendered again, so yesterday's picture is still there. The renderer keeps a checkpoint, and writes the picture last.
# After an eviction it gets VP_RESUME=1, since no input has changed, and does not lose its work. Control: there is no old picture.
vp cluster up --nodes 1 --cores 1 >/dev/null
cat >render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || : >"$VP_CHECKPOINT/work"
echo "attempt$VP_ATTEMPT" | tee begun >>"$VP_CHECKPOINT/work"
until [ -e go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" picture
END
chmod +x render
echo new >scene
control || echo old >picture
job=$(vp run --detach --retry 2 -c 'need -i scene -o picture --retry 2 --evict TERM:2 ./render')
await test -s begun
vp run --priority 50 -c 'need true'
touch go
try wait 30 sh -c "vp wait $job && cat picture"
expect 0 'attempt1 attempt2'
