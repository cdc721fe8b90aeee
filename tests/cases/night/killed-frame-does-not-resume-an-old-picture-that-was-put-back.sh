# A job is killed, and somebody copies an old picture over the frame's checkpoint, with its times. After `vp resume` the frame must begin
# afresh. Control: the checkpoint is left alone.
cluster 1
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo new >picture
touch begun
until [ -e go ]; do sleep 0.1; done
END
echo old >kept
touch -d yesterday kept
job=$(vp run --detach --retry 0 -c 'need -o picture --retry 1 ./render & wait')
await test -e begun
vp kill --job "$job"; vp wait "$job" || true
trigger cp -p kept picture
touch go
try wait 30 sh -c "vp wait $(vp resume "$job") && cat picture"
expect 0 new
