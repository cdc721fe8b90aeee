# A need with -o resumes only if its own checkpoint folder holds something. So does one inside a need that
# has been evicted: a frame that never began must not go on from yesterday's picture. Control: nothing is evicted.
cluster 3
cat >render <<'END'
#!/bin/sh
[ "${VP_RESUME:-0}" = 1 ] && [ -s picture ] || cat scene >picture
END
cat >chunk <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
need -i scene -o picture ./render
END
chmod +x render chunk
echo yesterday >picture
echo today >scene
start job vp run need --retry 1 ./chunk
await test -e begun
trigger rm begun
trigger vp requeue "$(vp jobs --json | jq '.[0].job')"
await test -e begun
touch go
finish job 20
[ "$status: $(cat picture)" = "0: today" ] || fail "the picture is of $(cat picture), and $seen"
