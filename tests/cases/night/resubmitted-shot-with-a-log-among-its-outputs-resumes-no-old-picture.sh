# A shot is submitted again with a new scene. Its frame's -o is a folder, where it starts a log at once. It is evicted while it loads the
# scene. The picture there is still the old scene's, so it must not be resumed. Control: there is no rush job.
vp cluster up --nodes 1 --cores 1 >/dev/null
cat >render <<'END'
#!/bin/bash
echo "resume=$VP_RESUME" | tee -a out/log >>begun
until [ -e loaded ]; do sleep 0.1; done
[ "$VP_RESUME" = 1 ] || : >out/picture
while [ "$(wc -l <out/picture)" -lt 3 ]; do cat scene >>out/picture; done
END
chmod +x render
mkdir out
echo 'need -i scene -o out --retry 2 --evict TERM:2 ./render' >shot.sh
echo old >scene
touch loaded
vp wait "$(vp run --detach --retry 2 shot.sh)"

rm loaded begun
echo new >scene
job=$(vp run --detach --retry 2 shot.sh)
await test -s begun
trigger vp run --priority 50 -c 'need true'
touch loaded
try wait 30 sh -c "vp wait $job && cat out/picture"
expect 0 'new new new'
