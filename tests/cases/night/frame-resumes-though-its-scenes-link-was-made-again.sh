# A launcher runs `ln -sfn v3 current` each time, so the link is made again with the same target while a frame runs. No input has
# changed, so the evicted frame resumes its checkpoint. Control: the link is left alone.
vp cluster up --nodes 1 --cores 1 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun >"$1"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
END
mkdir v3
echo scene >v3/scene
ln -s v3 current
job=$(vp run --detach -c 'need -i current/scene --evict TERM:5 ./render checkpoint')
await test -s resumes
trigger ln -sfn v3 current
vp run --priority 50 -c 'need touch go'
try wait 30 sh -c "vp wait $job && cat resumes"
expect 0 '0 1'
