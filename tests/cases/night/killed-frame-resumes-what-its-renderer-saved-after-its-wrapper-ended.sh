# A job is killed. The frame's wrapper ends at once, and its renderer saves its work only when the `need` has gone too. After `vp resume`
# the frame resumes that. Control: the renderer saves at once.
cluster 1
install /dev/stdin render <<END
#!/bin/bash
trap '$(either 'sleep 0.5;' '') echo saved | tee saved >>"\$VP_CHECKPOINT/work"; exit 1' TERM
echo "\$VP_RESUME" >>resumes
until [ -e go ]; do sleep 0.1; done
mv "\$VP_CHECKPOINT/work" picture
END
job=$(vp run --detach --retry 0 --grace 20 -c 'need -o picture --retry 1 sh -c "./render; exit" & wait')
await test -s resumes
vp kill --job "$job"; vp wait "$job" || true
test -s saved
touch go
try wait 30 sh -c "vp wait $(vp resume "$job") && cat resumes"
expect 0 '0 1'
