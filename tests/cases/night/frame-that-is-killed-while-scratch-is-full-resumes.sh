# The farm's scratch fills up, so a shot is killed, room is made, and the shot is resumed. Nobody has touched the frame's checkpoint,
# so the frame resumes it. Control: scratch has room.
mkdir scratch
mount -t tmpfs -o size=8m tmpfs scratch
machines 2
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun | tee "$1" >"$VP_CHECKPOINT/work"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" "$1"
END
job=$(on 1 vp run --detach --retry 0 -c 'need -o picture --retry 1 ./render picture & wait')
await test -s resumes
trigger cp /dev/zero scratch/filler 2>/dev/null || true
on 1 vp kill --job "$job"
on 1 vp wait "$job" || true
rm -f scratch/filler
touch go
try wait 20 on 1 sh -c "vp wait \$(vp resume $job) && cat resumes"
expect 0 '0 1'
