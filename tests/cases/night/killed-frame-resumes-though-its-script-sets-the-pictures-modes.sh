# A script begins with `chmod -R g+w out`. It is killed and resumed. Nobody has written the checkpoint, so the frame resumes it.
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
job=$(vp run --detach --retry 0 -c "$(either 'chmod -R g+w out;' '') need -o out/picture --retry 1 ./render out/picture & wait")
await test -s resumes
vp kill --job $job; vp wait $job || true
touch go
try wait 30 sh -c "vp wait $(vp resume "$job") && cat resumes"
expect 0 '0 1'
