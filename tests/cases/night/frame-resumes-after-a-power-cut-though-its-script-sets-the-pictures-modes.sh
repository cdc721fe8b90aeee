# As killed-frame-resumes-though-its-script-sets-the-pictures-modes, but the farm stops, and the job goes on by itself.
# Control: there is no chmod.
cluster 1
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun | tee "$1" >"$VP_CHECKPOINT/work"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" "$1"
END
mkdir out
job=$(vp run --detach --retry 1 -c "$(either 'chmod -R g+w out;' '') need -o out/picture --retry 1 ./render out/picture & wait")
await test -s resumes
vp cluster kill 1
vp cluster down --keep
touch go
vp cluster up >/dev/null
try wait 30 sh -c "vp wait $job && cat resumes"
expect 0 '0 1'
