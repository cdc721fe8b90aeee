# As resubmitted-shot-does-not-resume-the-old-scenes-picture, in a job with no --retry. Control: there is no rush job.
vp cluster up --nodes 1 --cores 1 >/dev/null
cat >render <<'END'
#!/bin/bash
echo "resume=$VP_RESUME" >>begun
until [ -e loaded ]; do sleep 0.1; done
[ "$VP_RESUME" = 1 ] || : >picture
while [ "$(wc -l <picture)" -lt 3 ]; do cat scene >>picture; done
END
chmod +x render
echo 'need -i scene -o picture --retry 2 --evict TERM:2 ./render' >shot.sh
echo old >scene
touch loaded
vp wait "$(vp run --detach shot.sh)"

rm loaded begun
echo new >scene
job=$(vp run --detach shot.sh)
await test -e begun
trigger vp run --priority 50 -c 'need true'
touch loaded
try wait 30 vp wait "$job"
expect 0 ''
[ "$(xargs <picture)" = 'new new new' ] || fail "status 0, and the picture is '$(xargs <picture)', after $(xargs <begun)"
