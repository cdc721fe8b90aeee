# While a frame runs, its scene's link is turned to a bad version and put back. It is then evicted. Its checkpoint has some of the bad
# scene, so it begins afresh. Control: the link is left alone.
vp cluster up --nodes 1 --cores 1 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || : >picture
touch begun
until [ -e go ]; do sleep 0.1; done
[ -s picture ] || cat current/scene >picture
until [ -e end ]; do sleep 0.1; done
END
mkdir v1 v2
echo good >v1/scene
echo bad >v2/scene
ln -s v1 current
job=$(vp run --detach -c 'need -i current/scene --evict TERM:5 ./render')
await test -e begun
trigger ln -sfn v2 current
touch go
await test -s picture
trigger ln -sfn v1 current
vp run --priority 50 -c 'need touch end'
try wait 30 sh -c "vp wait $job && cat picture"
expect 0 good
